package dev.knotwork.worker;

import java.time.Duration;

/** How much of a process's time goes to collecting garbage, and whether it is better replaced. */
final class GcLoad {
    private static final long WINDOW_NANOS = 2_000_000_000L;
    private static final double MOST_SHARE = 0.5;

    private final long hopelessNanos;
    private final double fullShare;
    private long windowAt;
    private long collectedNanos;
    private long soundAt;
    private volatile double share;

    /**
     * For a worker. It waits long enough for a shrinking budget to have helped, if it can. With an emptier heap the cause
     * is not what the worker holds, and a new one would do no better. Half of it is three quarters of the old generation.
     */
    GcLoad(long now) {
        this(now, Duration.ofSeconds(20), 0.5);
    }

    /**
     * For a child process, whose old generation is nearly its whole heap. A slow leak leaves each collection a little to
     * free, so the JVM itself may never give up.
     *
     * @param alone its call fails if it gives up. Otherwise its calls only move to a child in which they are alone.
     */
    static GcLoad ofChild(long now, boolean alone) {
        return new GcLoad(now, Duration.ofSeconds(alone ? 20 : 4), 0.98);
    }

    private GcLoad(long now, Duration hopeless, double fullShare) {
        hopelessNanos = hopeless.toNanos();
        this.fullShare = fullShare;
        windowAt = now;
        soundAt = now;
    }

    /**
     * Returns whether the process should end.
     *
     * @param totalNanos the time for which collections have paused it since it started
     * @param usedShare how full a worker's heap is, or a child's old generation
     */
    boolean update(long now, long totalNanos, double usedShare) {
        if (now - windowAt >= WINDOW_NANOS) {
            share = Math.min(1, (double) (totalNanos - collectedNanos) / (now - windowAt));
            windowAt = now;
            collectedNanos = totalNanos;
            if (share <= MOST_SHARE || usedShare < fullShare) {
                soundAt = now;
            }
        }
        return windowAt - soundAt >= hopelessNanos;
    }

    /** From 0 to 1, over the last few seconds. */
    double share() {
        return share;
    }
}
