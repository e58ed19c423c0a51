package dev.knotwork.store.base;

import dev.knotwork.values.Key;

/**
 * The index knows a key only by a 48-bit hash, which saves 10 bytes an entry. Keys may share a hash, so the record in
 * the log always has the last word.
 */
public final class Hashes {
    private static final int BITS = 48;

    private static final int PARTITION_BITS = 4;

    /** The index on disk is split by hash, so that a merge rewrites, and doubles the memory of, only one part. */
    public static final int PARTITIONS = 1 << PARTITION_BITS;

    private Hashes() {}

    public static long of(Key key) {
        return of(key.high(), key.low());
    }

    public static long of(long high, long low) {
        return ((high ^ low) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - BITS);
    }

    public static int partition(long hash) {
        return (int) (hash >>> (BITS - PARTITION_BITS));
    }

    public static long firstOf(int partition) {
        return (long) partition << (BITS - PARTITION_BITS);
    }

    /** Spreads all hashes over {@code [0, range)}, keeping their order. */
    public static long scale(long hash, long range) {
        return Math.unsignedMultiplyHigh(hash << (Long.SIZE - BITS), range);
    }

    /** Spreads the hashes of one partition over {@code [0, range)}, keeping their order. */
    public static long scaleInPartition(long hash, long range) {
        return scale(hash << PARTITION_BITS, range);
    }
}
