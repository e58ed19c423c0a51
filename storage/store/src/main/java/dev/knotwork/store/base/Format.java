package dev.knotwork.store.base;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The version and the checksum that all of the store's formats share. */
public final class Format {
    /** That of batches and entries. A manifest has its own, which stands for the whole folder. */
    public static final byte VERSION = 4;

    /** The same, but for the padding of a batch in the log. */
    public static final byte UNPADDED_VERSION = 3;

    private Format() {}

    public static int checksum(ByteBuffer bytes, int from, int length) {
        CRC32C crc = new CRC32C();
        if (bytes.hasArray()) {
            crc.update(bytes.array(), bytes.arrayOffset() + from, length);
        } else {
            crc.update(bytes.slice(from, length));
        }
        return (int) crc.getValue();
    }

    /** A checksum that also covers where the bytes belong, so that sound bytes in the wrong place fail it. */
    public static int checksum(ByteBuffer bytes, int from, int length, long place) {
        return checksum(bytes, from, length) ^ Long.hashCode(place * 0x9E3779B97F4A7C15L);
    }

    /** Call it after the checksum has passed: data from another release is not damage, and must not be discarded. */
    public static void requireVersion(byte version, byte expected, Object what) throws IOException {
        if (version != expected) {
            throw new IOException(what + " has store format " + version + ", but this release reads format " + expected
                    + ". Run the release that wrote it.");
        }
    }
}
