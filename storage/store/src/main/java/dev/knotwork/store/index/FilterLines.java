package dev.knotwork.store.index;

import dev.knotwork.store.base.Hashes;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * The layout of a run's Bloom filter: lines of 64 bytes, each for a stretch of hashes. A line has seven words, in each of
 * which a hash sets one bit, then the number of the block where its entries start (4), and then a checksum (4).
 *
 * <p>A line is thus complete in itself. A search costs one cache miss if the filter is in memory, and one small checked
 * read if it is not, and it needs no other index to find its block.
 */
final class FilterLines {
    static final int BYTES = 64;
    static final int WORDS = 7;

    /** That is 2 bytes a key, and about one absent key in 400 passes. */
    static final int KEYS_PER_LINE = 32;

    static final long UNSOUND = -2;

    private static final int BLOCK = WORDS * Long.BYTES;
    private static final int CHECKSUM = BLOCK + Integer.BYTES;
    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private FilterLines() {}

    static long count(long keys) {
        return Math.ceilDiv(keys, KEYS_PER_LINE);
    }

    /** The number of a hash's line. Lines are in the order of their hashes. */
    static long numberOf(long hash, long lines) {
        return Hashes.scaleInPartition(hash, lines);
    }

    static void addTo(long[] words, long hash) {
        long bits = bits(hash);
        for (int word = 0; word < WORDS; word++) {
            words[word] |= 1L << (bits >>> (6 * word));
        }
    }

    static void put(MemorySegment bytes, long at, long[] words, long block, long runId, long number) {
        for (int word = 0; word < WORDS; word++) {
            bytes.set(WORD, at + (long) word * Long.BYTES, words[word]);
        }
        bytes.set(INT, at + BLOCK, (int) block);
        bytes.set(INT, at + CHECKSUM, checksum(bytes, at, runId, number));
    }

    /** The first block that may hold the hash, or -1 if the run does not hold it. */
    static long firstBlock(MemorySegment bytes, long at, long hash) {
        long bits = bits(hash);
        long all = 1;
        for (int word = 0; word < BLOCK; word += Long.BYTES, bits >>>= 6) {
            all &= bytes.get(WORD, at + word) >>> bits;
        }
        return all == 0 ? -1 : Integer.toUnsignedLong(bytes.get(INT, at + BLOCK));
    }

    /**
     * The same, or {@link #UNSOUND} if the line fails its checksum. It reads each word once, so it judges the very bytes that
     * it checks, even if the system drops their page meanwhile.
     */
    static long firstBlockIfSound(MemorySegment bytes, long at, long hash, long runId, long number) {
        long bits = bits(hash);
        long all = 1;
        long sum = seed(runId, number);
        for (int offset = 0; offset < BLOCK; offset += Long.BYTES, bits >>>= 6) {
            long word = bytes.get(WORD, at + offset);
            all &= word >>> bits;
            sum = mix(sum ^ word);
        }
        int block = bytes.get(INT, at + BLOCK);
        if (bytes.get(INT, at + CHECKSUM) != (int) mix(sum ^ block)) {
            return UNSOUND;
        }
        return all == 0 ? -1 : Integer.toUnsignedLong(block);
    }

    static long firstWord(MemorySegment bytes, long at) {
        return bytes.get(WORD, at);
    }

    static boolean isSound(MemorySegment bytes, long at, long runId, long number) {
        return bytes.get(INT, at + CHECKSUM) == checksum(bytes, at, runId, number);
    }

    /** A multiplicative hash, since setting up a CRC would cost more than the rest of a search. It covers the place too. */
    private static int checksum(MemorySegment bytes, long at, long runId, long number) {
        long sum = seed(runId, number);
        for (int word = 0; word < BLOCK; word += Long.BYTES) {
            sum = mix(sum ^ bytes.get(WORD, at + word));
        }
        return (int) mix(sum ^ bytes.get(INT, at + BLOCK));
    }

    private static long seed(long runId, long number) {
        return mix(mix(runId + 1) ^ number);
    }

    private static long mix(long value) {
        long product = value * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> Integer.SIZE);
    }

    private static long bits(long hash) {
        return (hash * 0xD6E8FEB86659FD93L) >>> 16;
    }
}
