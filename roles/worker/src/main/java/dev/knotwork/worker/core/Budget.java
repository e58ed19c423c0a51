package dev.knotwork.worker.core;

/**
 * One run's view of the worker's memory, which every start passes. It says how many more calls may begin at a depth.
 *
 * <p>An endless recursion would fill any budget with chains that never reach the depth limit. It is judged by the
 * <em>stretches</em> of calls that begin while none ends. After one, a worker lets one chain grow. After a few, only the
 * chain that is {@linkplain DueWork due} does in the whole cluster. That one alone may not fit in a small heap, so it
 * moves on from a worker whose budget is spent.
 */
final class Budget {
    /** Down to this depth, chains are too short to matter. */
    static final int SHALLOW = 16;

    private static final int STRETCHES_IN_BUDGET = 8;
    private static final int SHORTEST_STRETCH = 1000;
    private static final int LONGEST_STRETCH = 20_000;
    private static final int STRETCHES_OUT_OF_TURN = 3;

    /**
     * A sound lattice begins millions of calls before one ends. So down to this depth they count for no stretch, until they
     * have taken half of the memory that the due chain could not need.
     */
    private static final int SOUND_DEPTH = 10_000;

    private static final long DUE_CHAIN_BYTES = 1L << 30;

    /** A move goes to any worker, which may be this one, or as full. */
    private static final int MOVES_IN_STRETCH = 2;

    /** What is due may need a lock that another chain holds, so when nothing has begun for this long, any call may. */
    private static final long STANDSTILL_NANOS = 20_000_000;

    /** If a recursion turns out to end, long steps should have kept the slots busy. So each such length earns a chain. */
    private static final long STEP_NANOS_PER_CHAIN = 500_000;

    /** The memory that all of a worker's calls in flight are thought to use, and how much they may. */
    static final class Total {
        long used;
        long limit;
    }

    /** The memory of a body that waits, as last measured. */
    int bodyBytes = Attempt.BYTES;

    long used;

    private final Total total;
    private final Outbox outbox;
    private long beganAt;
    private long callsOverBudget;
    private long callsSinceEnd;
    private int deepestSinceEnd;

    Budget(Total total, Outbox outbox) {
        this.total = total;
        this.outbox = outbox;
    }

    void use(long bytes) {
        used += bytes;
        total.used += bytes;
    }

    /** Each run has a little of its own, so that a small run overtakes a greedy one. */
    private long free() {
        return Math.max(total.limit - total.used, total.limit / 256 - used);
    }

    boolean hasRoom() {
        return free() > 0;
    }

    boolean isAmple() {
        return total.used < total.limit / 4 && !seemsEndless();
    }

    boolean isHalfFree() {
        return total.used < total.limit / 2 && !seemsEndless();
    }

    /**
     * How many calls may be on their way at a depth. A request may be the top of a chain as long again, so this narrows
     * as memory runs out, and what is left goes to the deepest.
     */
    long width(int depth) {
        long free = free();
        return free <= 0 ? 0 : 1 + free / (2L * bodyBytes * Math.max(1, depth - SHALLOW));
    }

    /** How many chains may grow however much memory there is, through plain calls or through a {@code map}. */
    long mostChains(long stepNanos) {
        if (isOnlyForDue()) {
            return outbox.now - beganAt >= STANDSTILL_NANOS ? 1 : 0;
        }
        return seemsEndless() ? 1 + stepNanos / STEP_NANOS_PER_CHAIN : Integer.MAX_VALUE;
    }

    /** A body has been granted, and counts for so many bytes. */
    void began(int depth, int bytes) {
        use(bytes);
        beganAt = outbox.now;
        deepestSinceEnd = Math.max(deepestSinceEnd, depth);
        if (deepestSinceEnd >= SOUND_DEPTH || total.used >= (total.limit - DUE_CHAIN_BYTES) / 2) {
            callsSinceEnd++;
        }
    }

    /** When a body was last granted. */
    long beganAt() {
        return beganAt;
    }

    /** A call has ended, here or elsewhere. */
    void callEnded() {
        callsSinceEnd = 0;
        callsOverBudget = 0;
        deepestSinceEnd = 0;
    }

    /** While this holds, looking ahead, scattering or a wide window would only begin more chains. */
    boolean seemsEndless() {
        return deepestSinceEnd > SHALLOW && callsSinceEnd >= SHORTEST_STRETCH && callsSinceEnd >= stretch();
    }

    /** Whether the memory that is left is kept for the chain that is due. */
    boolean isOnlyForDue() {
        return seemsEndless() && callsSinceEnd >= STRETCHES_OUT_OF_TURN * stretch();
    }

    /** Counts a call that is due and about to be opened, and returns whether another worker should have it. */
    boolean movesOn() {
        return isOnlyForDue() && !hasRoom() && callsOverBudget++ % (stretch() / MOVES_IN_STRETCH) == 0;
    }

    private long stretch() {
        return Math.clamp(total.limit / STRETCHES_IN_BUDGET / bodyBytes, SHORTEST_STRETCH, LONGEST_STRETCH);
    }
}
