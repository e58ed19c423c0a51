package dev.knotwork.worker;

/** How much of a worker's time goes to collecting garbage, and whether it is better replaced. */
final class GcLoad {
    private static final long WINDOW_NANOS = 2_000_000_000L;
    private static final double MOST_SHARE = 0.5;

    /** Long enough for a shrinking budget to have helped, if it can. */
    private static final long HOPELESS_NANOS = 20_000_000_000L;

    /** With an emptier heap the cause is not what the worker holds, and a new one would do no better. */
    private static final double FULL_SHARE = 0.75;

    private long windowAt;
    private long collectedNanos;
    private long soundAt;
    private double share;

    GcLoad(long now) {
        windowAt = now;
        soundAt = now;
    }

    /**
     * Returns whether the worker should replace itself.
     *
     * @param totalNanos the time for which collections have paused it since it started
     * @param oldShare how full the old generation is
     */
    boolean update(long now, long totalNanos, double oldShare) {
        if (now - windowAt >= WINDOW_NANOS) {
            share = Math.min(1, (double) (totalNanos - collectedNanos) / (now - windowAt));
            windowAt = now;
            collectedNanos = totalNanos;
            if (share <= MOST_SHARE || oldShare < FULL_SHARE) {
                soundAt = now;
            }
        }
        return windowAt - soundAt >= HOPELESS_NANOS;
    }

    /** From 0 to 1, over the last few seconds. */
    double share() {
        return share;
    }
}
