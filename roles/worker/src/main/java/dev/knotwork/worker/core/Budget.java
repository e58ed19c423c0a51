package dev.knotwork.worker.core;

/** The memory that a worker's calls in flight are thought to use, and how much they may. */
final class Budget {
    long used;
    long limit;

    /** How much more a run may use. Each has a little of its own, so that a small run overtakes a greedy one. */
    long free(long usedByRun) {
        return Math.max(limit - used, limit / 256 - usedByRun);
    }
}
