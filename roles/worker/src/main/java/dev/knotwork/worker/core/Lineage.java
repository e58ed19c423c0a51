package dev.knotwork.worker.core;

/**
 * A lost call with the calls that it makes, which lead to those that were running when it was lost. They are the first
 * that it has not finished, so its rank rises with the work that it is granted.
 */
final class Lineage {
    /** A rank is this much work for each slot, or one long call. */
    private static final long RANK_NANOS = 250_000_000;

    private static final int LEAST_ASKED = 4;
    private static final int MOST_ASKED = 4096;

    /** When its calls come to count as new work, so that one lost root does not make a whole run urgent. */
    final long until;

    /** How many of its calls have been asked for in the search. */
    int asked;

    private final int firstRank;
    private final int slots;
    private int granted;
    private long nanos;

    Lineage(int firstRank, long until, int slots) {
        this.firstRank = firstRank;
        this.until = until;
        this.slots = slots;
    }

    /** That of its next call. See {@link dev.knotwork.protocol.Task#rank}. */
    int rank() {
        return firstRank + (int) (nanos / RANK_NANOS / slots);
    }

    void granted(long callNanos) {
        granted++;
        nanos += callNanos < Announcer.LONG_NANOS ? callNanos : RANK_NANOS;
    }

    /** How many claims the search may have under way. It speeds up while it finds only calls that are saved. */
    int searchWidth() {
        return LEAST_ASKED * slots + Math.clamp((asked - granted) / 2, 0, MOST_ASKED);
    }
}
