package dev.knotwork.values;

import java.util.HexFormat;

/** The name of a saved value: the first 128 bits of a SHA-256 digest. Every bit is uniformly random. */
public record Key(long high, long low) {
    public static final int BYTES = 16;

    /** Stands where a call has its function, so that no content can take the key of a call. */
    private static final Key CONTENT = new Key(0, 0);

    /** The key of a call. */
    public static Key ofCall(Key function, byte[] arguments) {
        return new Sha256().hash(function, arguments);
    }

    /** The key of bytes that are named by what they hold. */
    /** The reverse of {@link #toString}. */
    public static Key parse(String text) {
        return new Key(
                HexFormat.fromHexDigitsToLong(text, 0, BYTES), HexFormat.fromHexDigitsToLong(text, BYTES, 2 * BYTES));
    }

    public static Key ofContent(byte[] bytes) {
        return ofCall(CONTENT, bytes);
    }

    /** Which of {@code shards} shards keeps this key. It uses the top 16 bits alone. */
    public int shard(int shards) {
        return (int) (((high >>> 48) * shards) >>> 16);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Key key && key.low == low && key.high == high;
    }

    @Override
    public int hashCode() {
        return (int) low;
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}
