package dev.knotwork.worker.core;

import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * One run's plain calls that are not opened yet, because more deep chains are growing than memory could see to their ends.
 *
 * <p>A {@code map}'s items wait in the {@link Backlog}, but a plain call is normally opened at once. Chains of them under
 * a {@code map}, or begun by looking ahead, would then all grow together. If they were endless, they would fill the heap
 * long before any reached the depth limit. So only some go on, the deepest first.
 *
 * <p>Those that are {@linkplain Attempt#certain certain} to be needed go before all others. A chain that was only
 * foreseen may reach the limit without failing the run, and there is no end to such chains.
 *
 * <p>It also judges whether a recursion is endless, by the <em>stretches</em> of calls that begin while none ends. After
 * one, a worker lets one chain grow. After a few, only the chain that is {@linkplain DueWork due} does in the whole
 * cluster. That one alone may not fit in a small heap, so it moves on from a worker whose budget is spent.
 */
final class DeepRequests {
    private static final Comparator<Attempt> ORDER =
            Comparator.<Attempt, Boolean>comparing(frame -> !frame.certain).thenComparingInt(frame -> -frame.depth);

    private static final int STRETCHES_IN_BUDGET = 8;
    private static final int SHORTEST_STRETCH = 1000;
    private static final int LONGEST_STRETCH = 20_000;
    private static final int STRETCHES_OUT_OF_TURN = 3;

    /** A move goes to any worker, which may be this one, or as full. */
    private static final int MOVES_IN_STRETCH = 2;

    /** What is due may need a lock that another chain holds, so when nothing has begun for this long, any call may. */
    private static final long STANDSTILL_NANOS = 20_000_000;

    /** If a recursion turns out to end, long steps should have kept the slots busy. So each such length earns a chain. */
    private static final long STEP_NANOS_PER_CHAIN = 500_000;

    /** It may list attempts that have closed, and have no request any more. */
    private final PriorityQueue<Attempt> frames = new PriorityQueue<>(ORDER);

    private final Run run;
    private final Calls calls;
    private final Budget budget;
    private final Outbox outbox;
    private long beganAt;
    private long callsOverBudget;
    private long callsSinceEnd;
    private int deepestSinceEnd;

    DeepRequests(Run run, Calls calls, Budget budget, Outbox outbox) {
        this.outbox = outbox;
        this.budget = budget;
        this.run = run;
        this.calls = calls;
    }

    /** Keeps a request for later if it is a deep plain call and there is no room, and returns whether it did. */
    boolean holdsBack(Request request) {
        Attempt frame = request.frame;
        if (frame.depth <= Run.SHALLOW
                || request.waiter() != Request.Waiter.BODY
                || frame.closed
                || frame.endless != null
                || frame.unopened != null) {
            return false;
        }
        boolean hasRoom = nextDepth() == 0 && run.asking + run.load.ready() < chains(frame.depth);
        if (hasRoom || calls.find(request.key) != null) {
            return false;
        }
        frame.unopened = request;
        frames.add(frame);
        return true;
    }

    /** The depth of the one whose turn is next, or 0 if there is none. */
    int nextDepth() {
        while (!frames.isEmpty() && frames.element().unopened == null) {
            frames.remove();
        }
        return frames.isEmpty() ? 0 : frames.element().depth;
    }

    /** Opens as many as there is room for, beside so many steps that are ready or running. */
    void resume(int steps) {
        for (int growing = steps + run.asking; nextDepth() > 0 && growing < chains(nextDepth()); growing++) {
            calls.openUnopened(frames.remove());
        }
    }

    void began(int depth) {
        beganAt = outbox.now;
        callsSinceEnd++;
        deepestSinceEnd = Math.max(deepestSinceEnd, depth);
    }

    /** A call has ended, here or elsewhere. */
    void callEnded() {
        callsSinceEnd = 0;
        callsOverBudget = 0;
        deepestSinceEnd = 0;
    }

    /** While this holds, looking ahead, scattering or a wide window would only begin more chains. */
    boolean seemsEndless() {
        return deepestSinceEnd > Run.SHALLOW && callsSinceEnd >= SHORTEST_STRETCH && callsSinceEnd >= stretch();
    }

    /** Whether the memory that is left is kept for the chain that is due. */
    boolean isOnlyForDue() {
        return seemsEndless() && callsSinceEnd >= STRETCHES_OUT_OF_TURN * stretch();
    }

    /** Counts a call that is due and about to be opened, and returns whether another worker should have it. */
    boolean movesOn() {
        return isOnlyForDue() && !run.hasMemory() && callsOverBudget++ % (stretch() / MOVES_IN_STRETCH) == 0;
    }

    private long stretch() {
        return Math.clamp(budget.limit / STRETCHES_IN_BUDGET / run.bodyBytes, SHORTEST_STRETCH, LONGEST_STRETCH);
    }

    /** How many chains may grow at a depth. It is never none for long, or the memory that they hold would not be freed. */
    private long chains(int depth) {
        return Math.min(Math.max(1, run.width(depth)), mostChains());
    }

    /** How many chains may grow however much memory there is, through plain calls or through a {@code map}. */
    long mostChains() {
        if (isOnlyForDue()) {
            return outbox.now - beganAt >= STANDSTILL_NANOS ? 1 : 0;
        }
        return seemsEndless() ? 1 + run.stepNanos() / STEP_NANOS_PER_CHAIN : Integer.MAX_VALUE;
    }
}
