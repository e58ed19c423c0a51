package dev.knotwork.store.index;

import java.util.concurrent.locks.LockSupport;

/**
 * Spreads a merge over time. At full speed one writes hundreds of megabytes a second, and the syncs that answers wait for
 * queue behind that. So it rests between its steps, unless runs have begun to pile up.
 */
final class MergePace {
    /** From this many runs in a partition on, merging has fallen behind. */
    private static final int BEHIND_RUNS = 8;

    private static final int RESTS_PER_STEP = 3;

    /** A full table waits for the merging thread this long at most. */
    private static final long LONGEST_REST_NANOS = 50_000_000;

    private long stepBegan;

    void beginStep() {
        stepBegan = System.nanoTime();
    }

    /** @param mostRuns how many runs the fullest partition has */
    void rest(int mostRuns) {
        if (mostRuns < BEHIND_RUNS) {
            LockSupport.parkNanos(Math.min(RESTS_PER_STEP * (System.nanoTime() - stepBegan), LONGEST_REST_NANOS));
        }
    }
}
