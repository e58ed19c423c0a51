package dev.knotwork.worker.slot;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The little of a worker's time that lanes may have out of their users' turns. A lane's <em>heat</em> is the time that it has
 * had, halved whenever it runs out of work. Cool lanes have a purse of their own, so long calls cannot use up theirs.
 */
final class Advances {
    /** A new lane has this heat, and so is not cool until it has shown that its steps are short. */
    static final long WARM_NANOS = 10_000_000;

    /** For each purse. */
    private static final double SHARE = 0.0125;

    private static final long MOST_NANOS = 400_000_000;

    private final int slots;
    private final AtomicLong cool = new AtomicLong();
    private final AtomicLong warm = new AtomicLong();

    Advances(int slots) {
        this.slots = slots;
        cool.set(MOST_NANOS * slots);
        warm.set(MOST_NANOS * slots);
    }

    void refill(long nanos) {
        for (AtomicLong purse : List.of(cool, warm)) {
            purse.updateAndGet(left -> Math.min(left + (long) (SHARE * slots * (double) nanos), MOST_NANOS * slots));
        }
    }

    /** A lane must leave as much as it is likely to take, so there is some for a cooler one. */
    boolean allow(long heat) {
        return 2 * heat < purseFor(heat).get();
    }

    void spend(long heat, long nanos) {
        purseFor(heat).addAndGet(-nanos);
    }

    private AtomicLong purseFor(long heat) {
        return heat < WARM_NANOS ? cool : warm;
    }
}
