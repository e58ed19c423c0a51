package dev.knotwork.worker.core;

/**
 * One run's part of the {@link WorkerBudget}, which every start passes. It says how many more calls may begin.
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

    /** A late call counts for so many, so a shard that is behind owes a worker that small a part of a second's results. */
    private static final int LATE_WEIGHT = 16;

    /** Results on their way to disk or to a thread may take one part in so many of the memory, and a run may have so much whatever the others have. */
    private static final int PARTS_FOR_RESULTS = 8;

    private static final long OWN_RESULT_BYTES = 1 << 20;

    final Backlog backlog = new Backlog();
    final ResultRoom resultRoom = new ResultRoom(OWN_RESULT_BYTES);
    WorkerBudget.User user = new WorkerBudget.User();

    /** The memory of a body that waits, as last measured. */
    int bodyBytes = Attempt.BYTES;

    long used;

    private final WorkerBudget total;
    private final Outbox outbox;
    private double share = 1;
    private long unsavedBytes;

    /** The large values that have been given to threads which may not have gone on yet, and the largest of them. */
    private long untakenBytes;

    private int largestUntaken;

    /** What it has added to the total's figures of these names in this turn. */
    private long calls;

    private double windows;
    private long beganAt;
    private long callsOverBudget;
    private long callsSinceEnd;
    private int deepestSinceEnd;

    Budget(WorkerBudget total, Outbox outbox) {
        this.total = total;
        this.outbox = outbox;
    }

    void use(long bytes) {
        used += bytes;
        total.used += bytes;
    }

    /** @param resumed how many of its threads are ready to go on */
    void beginTurn(double share, int resumed) {
        untakenBytes = Math.min(untakenBytes, (long) resumed * largestUntaken);
        largestUntaken = untakenBytes == 0 ? 0 : largestUntaken;
        this.share = share;
        calls = 0;
        windows = 0;
        long room = Math.max(total.limit / PARTS_FOR_RESULTS - total.unsavedBytes, OWN_RESULT_BYTES - unsavedBytes)
                - untakenBytes;
        resultRoom.set(room);
    }

    /** A result begins or ends its way to disk. */
    void countUnsaved(int change, int bytes) {
        use((long) change * bytes);
        if (bytes >= MapItems.LEAST_KEPT_BYTES) {
            unsavedBytes += (long) change * bytes;
            total.unsavedBytes += (long) change * bytes;
        }
    }

    /** A waiting thread is about to be given a large value. */
    void valueCame(int bytes) {
        untakenBytes += bytes;
        largestUntaken = Math.max(largestUntaken, bytes);
        resultRoom.take(bytes);
    }

    boolean hasRoomForResults() {
        return resultRoom.isLeft();
    }

    /** Tells the other runs what this one has under way, given how many of its steps are ready or about to be. */
    void recount(WorkerRun run, int ready) {
        total.calls -= calls;
        total.windows -= windows;
        calls = run.asking + ready + unsaved(run);
        windows = run.window.partFilledBy(run.asking + ready);
        total.calls += calls;
        total.windows += windows;
    }

    private long unsaved(WorkerRun run) {
        return run.committing + (LATE_WEIGHT - 1L) * backlog.late(outbox.now);
    }

    /** How many steps it may have claimed or ready. If that is none, a shard owes it answers, and those will make room. */
    long mostSteps(WorkerRun run) {
        long mostCalls = Math.max((long) (share * total.mostCalls), total.mostCalls - (total.calls - calls));
        long steps = Math.min(mostCalls - unsaved(run), partOf(run.window.size));
        long room = resultRoom.bytes();
        long forResults = room <= 0 ? 0 : run.window.stepsForValues(room);
        return Math.min(Math.max(steps, total.ownCalls - run.committing), forResults);
    }

    /** Its part of a number of steps or tasks, which would fill the slots if it had them to itself. */
    long partOf(int whole) {
        double part = Math.max(share, 1 - (total.windows - windows));
        return Math.max(Math.round(part * whole), Math.min(whole, total.ownCalls));
    }

    void resultSaved() {
        total.saved++;
        callEnded();
    }

    /**
     * A waiting parent cannot be taken back, so the last quarter is only for runs that are under their shares. Each also has a
     * little of its own, so that a small run overtakes a greedy one.
     */
    private long free() {
        long fair = Math.max((long) (share * total.limit) - used, total.limit / 4 * 3 - total.used);
        long own = total.limit / Math.max(256, total.busyRuns) - used;
        return Math.max(Math.min(total.limit - total.used, fair), own);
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

    /** How many chains of a length half of the memory would hold. */
    long chainsThatFit(int depth) {
        return Math.max(1, total.limit / bodyBytes / depth / 2);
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
