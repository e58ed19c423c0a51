package dev.knotwork.store;

/**
 * The sizes at which a store moves things on.
 *
 * @param tailBytes how much of the newest log is also kept in memory
 * @param recentKeys how many keys are indexed in memory before they spill to disk
 * @param recentLogBytes how much log those keys may span, which bounds what a restart reads
 * @param segmentBytes the length at which a new log file starts
 */
record Limits(long tailBytes, int recentKeys, long recentLogBytes, long segmentBytes) {
    private static final long MIB = 1024 * 1024;

    /** A quarter for the tail, and the rest for two tables: one fills while the other spills. */
    static Limits forMemory(long memoryBytes) {
        if (memoryBytes < MIB) {
            throw new IllegalArgumentException("A store needs at least 1 MiB of memory, not " + memoryBytes + " bytes");
        }
        long keys = Math.min(memoryBytes / 8 * 3 / RecentTable.BYTES_PER_KEY, 1 << 25);
        return new Limits(memoryBytes / 4, (int) keys, 512 * MIB, 128 * MIB);
    }
}
