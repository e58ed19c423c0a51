package dev.knotwork.store.index;

import dev.knotwork.store.base.Format;
import dev.knotwork.store.log.Log;
import java.nio.ByteBuffer;

/** An {@link IndexRun}'s entries: pages of 341 times a hash (6) and a position (6), and then a checksum (4). */
final class Blocks {
    static final int BYTES = 4096;
    static final int ENTRIES = 341;

    private static final int ENTRY_BYTES = 12;
    private static final int CHECKSUM = ENTRIES * ENTRY_BYTES;

    private Blocks() {}

    /** For reading or writing many blocks in a row. */
    static ByteBuffer buffer() {
        return ByteBuffer.allocate(32 * BYTES);
    }

    static long count(long entries) {
        return Math.ceilDiv(entries, ENTRIES);
    }

    static void put(ByteBuffer bytes, int block, int entry, long hash, long position) {
        bytes.putLong(block + entry * ENTRY_BYTES, (hash << 16) | (position >>> 32));
        bytes.putInt(block + entry * ENTRY_BYTES + Long.BYTES, (int) position);
    }

    static long hash(ByteBuffer bytes, int block, int entry) {
        return bytes.getLong(block + entry * ENTRY_BYTES) >>> 16;
    }

    static long position(ByteBuffer bytes, int block, int entry) {
        return bytes.getLong(block + entry * ENTRY_BYTES + Integer.BYTES) & (Log.POSITION_LIMIT - 1);
    }

    /** The first of a lone block's entries whose hash is not less than this, or else their number. */
    static int firstFrom(ByteBuffer block, int entries, long hash) {
        int low = 0;
        for (int high = entries; low < high; ) {
            int middle = (low + high) >>> 1;
            if (hash(block, 0, middle) < hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    static void seal(ByteBuffer bytes, int block, long runId, long number) {
        bytes.putInt(block + CHECKSUM, checksum(bytes, block, runId, number));
    }

    static boolean isSound(ByteBuffer bytes, int block, long runId, long number) {
        return bytes.getInt(block + CHECKSUM) == checksum(bytes, block, runId, number);
    }

    private static int checksum(ByteBuffer bytes, int block, long runId, long number) {
        return Format.checksum(bytes, block, CHECKSUM, (runId << 32) + number);
    }
}
