package dev.knotwork.worker.core;

import dev.knotwork.protocol.FailureTimes;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A lost call with the calls that it makes, which lead to those that were running when it was lost. They are the first
 * that it has not finished, so its rank rises as its calls take slots, and soon after they begin to end it counts as
 * new work.
 */
final class Lineage {
    /** The search for its lost calls ends after this many for each slot that show no sign of a loss. */
    private static final int SEARCHED = 4;

    private static final int MOST_ASKED = 4096;

    /** How many of its calls have been asked for in that search, how many granted, and how many of those are inherited. */
    int asked;

    int granted;
    int inherited;

    /** Its calls have more likely been given back than lost, so they pass nothing on to their own calls or to thieves. */
    boolean doubtful;

    private final int firstRank;
    private final int slots;

    /** How many of its calls have been given a slot, here or elsewhere, and have made no call themselves. */
    private final AtomicInteger leaves = new AtomicInteger();

    private long overAt = Long.MAX_VALUE;
    private volatile boolean over;

    Lineage(int firstRank, int slots) {
        this.firstRank = firstRank;
        this.slots = slots;
    }

    /** That of its next call. See {@link dev.knotwork.protocol.Task#rank}. */
    int rank() {
        return rankAfter(0);
    }

    int rankAfter(int calls) {
        return firstRank + (Math.max(0, leaves.get()) + calls) / slots;
    }

    /** How many claims the search may have under way. It speeds up while it finds only calls that are saved. */
    int searchWidth() {
        int left = SEARCHED * slots - inherited;
        return left <= 0 ? 0 : left + Math.clamp((asked - granted) / 2, 0, MOST_ASKED);
    }

    void countLeaves(int change) {
        leaves.addAndGet(change);
    }

    /** A new one, for one of its calls. */
    Lineage branch(int rank) {
        Lineage branch = new Lineage(rank, slots);
        branch.over = doubtful;
        return branch;
    }

    void callEnded(long now) {
        overAt = Math.min(overAt, now + FailureTimes.REASSIGN_NANOS);
        if (now >= overAt) {
            over = true;
        }
    }

    boolean isOver() {
        return over;
    }
}
