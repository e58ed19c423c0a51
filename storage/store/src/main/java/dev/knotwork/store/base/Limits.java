package dev.knotwork.store.base;

/**
 * The sizes at which a store moves things on.
 *
 * @param tailBytes how much of the newest log is also kept in memory
 * @param recentKeys how many keys are indexed in memory before they spill to disk
 * @param recentLogBytes how much log those keys may span, which bounds what a restart reads
 * @param segmentBytes the length at which a new log file starts
 * @param filterBytes how much of the older keys' filters is kept in memory
 * @param mappedBytes how much more of them is searched where it lies in the page cache, which the system may take back
 * @param openSegments how many log files are kept open for reading
 * @param rewrittenBytes the most of a log file that a cut copies in order to free that file's start
 */
public record Limits(
        long tailBytes,
        int recentKeys,
        long recentLogBytes,
        long segmentBytes,
        long filterBytes,
        long mappedBytes,
        int openSegments,
        long rewrittenBytes) {
    /** Keeps a table of recent keys at most 4/7 full, where a miss seldom leaves its cache line. */
    public static final int TABLE_BYTES_PER_KEY = 28;

    private static final long MIB = 1024 * 1024;

    /** With no filter mapped. */
    public Limits(
            long tailBytes,
            int recentKeys,
            long recentLogBytes,
            long segmentBytes,
            long filterBytes,
            int openSegments,
            long rewrittenBytes) {
        this(tailBytes, recentKeys, recentLogBytes, segmentBytes, filterBytes, 0, openSegments, rewrittenBytes);
    }

    /**
     * Of the memory for recent results, a quarter is for the tail, and a third for each of two tables, since one fills
     * while the other spills. The rest is for the small tables that they grow from.
     */
    public static Limits forMemory(long recentBytes, long filterBytes, long mappedBytes) {
        if (recentBytes < MIB) {
            throw new IllegalArgumentException("A store needs at least 1 MiB of memory, not " + recentBytes + " bytes");
        }
        long keys = Math.min(recentBytes / 3 / TABLE_BYTES_PER_KEY, 1 << 25);
        return new Limits(recentBytes / 4, (int) keys, 512 * MIB, 32 * MIB, filterBytes, mappedBytes, 64, 8 * MIB);
    }
}
