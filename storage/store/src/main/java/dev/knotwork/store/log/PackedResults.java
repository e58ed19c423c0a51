package dev.knotwork.store.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * An entry of results on its way between coordinators. Most small values begin with the same stamp, so each leaves out the
 * bytes that it shares with the one before. A byte that counts those follows each record's head.
 */
public final class PackedResults {
    /** With larger records, the saving is not worth a copy. */
    private static final int MOST_MEAN_BYTES = 256;

    private static final int MOST_SHARED = 255;

    private PackedResults() {}

    /**
     * Gives an entry of mostly small results in fewer bytes, and any other as it is.
     *
     * @param room gives an array of at least some length
     */
    public static ByteBuffer pack(byte[] entry, IntFunction<byte[]> room) {
        ByteBuffer records = ByteBuffer.wrap(entry);
        int count = Frame.countOfResults(entry);
        if (count <= 1 || entry.length / count > MOST_MEAN_BYTES) {
            return records;
        }
        byte[] packed = room.apply(entry.length);
        System.arraycopy(entry, 0, packed, 0, Frame.HEADER_BYTES);
        int to = Frame.HEADER_BYTES;
        for (int at = to, before = at, beforeEnd = at; at < entry.length; at = beforeEnd) {
            int size = Records.size(records, at);
            if (size < 0 || size > entry.length - at) {
                return records;
            }
            int value = at + Records.headBytes(entry, at);
            int end = at + size;
            int differs = Arrays.mismatch(entry, before, beforeEnd, entry, value, end);
            int shared = Math.min(MOST_SHARED, differs < 0 ? end - value : differs);
            if (to + size + 1 - shared >= entry.length) {
                return records;
            }
            System.arraycopy(entry, at, packed, to, value - at);
            to += value - at;
            packed[to++] = (byte) shared;
            System.arraycopy(entry, value + shared, packed, to, end - value - shared);
            to += end - value - shared;
            before = value;
            beforeEnd = end;
        }
        return ByteBuffer.wrap(packed, 0, to);
    }

    /** Gives back the very entry, as its checksums show. */
    public static byte[] unpack(byte[] packed, int length, int size) throws IOException {
        byte[] entry = new byte[size];
        try {
            unpack(packed, length, entry);
        } catch (IndexOutOfBoundsException e) {
            throw new IOException("A packed entry is malformed", e);
        }
        var _ = Frame.read(ByteBuffer.wrap(entry), Frame.IN_ENTRY);
        return entry;
    }

    private static void unpack(byte[] packed, int length, byte[] entry) {
        ByteBuffer heads = ByteBuffer.wrap(packed, 0, length);
        System.arraycopy(packed, 0, entry, 0, Frame.HEADER_BYTES);
        for (int from = Frame.HEADER_BYTES, at = from, before = at; from < length; ) {
            int head = Records.headBytes(packed, from);
            int shared = Byte.toUnsignedInt(packed[from + head]);
            int rest = Records.size(heads, from) - head - shared;
            System.arraycopy(packed, from, entry, at, head);
            System.arraycopy(entry, before, entry, at + head, shared);
            System.arraycopy(packed, from + head + 1, entry, at + head + shared, rest);
            before = at + head;
            from += head + 1 + rest;
            at += head + shared + rest;
        }
    }
}
