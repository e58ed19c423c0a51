package dev.knotwork.worker.core;

/**
 * How many of one run's claims and commits are late. A shard that falls behind gathers all that a worker has under way, so their
 * number alone would let it owe many seconds of its work. Each is counted under the tick in which it was sent.
 */
final class Backlog {
    private static final int TICKS = 8;

    /** So an answer is late after about half a second, which is several times what a loaded server takes. */
    private static final long TICK_NANOS = 70_000_000;

    private final int[] recent = new int[TICKS];
    private int late;
    private int tick;
    private long tickEndsAt = Long.MIN_VALUE;

    /** The tick to count a message under, if it is sent now. */
    int tick(long now) {
        if (now >= tickEndsAt) {
            long passed = tickEndsAt == Long.MIN_VALUE ? 1 : Math.min(TICKS, 1 + (now - tickEndsAt) / TICK_NANOS);
            for (int i = 0; i < passed; i++) {
                int oldest = ++tick & (TICKS - 1);
                late += recent[oldest];
                recent[oldest] = 0;
            }
            tickEndsAt = now + TICK_NANOS;
        }
        return tick;
    }

    void count(int sentIn, int change) {
        if (tick - sentIn < TICKS) {
            recent[sentIn & (TICKS - 1)] += change;
        } else {
            late += change;
        }
    }

    int late(long now) {
        tick(now);
        return late;
    }
}
