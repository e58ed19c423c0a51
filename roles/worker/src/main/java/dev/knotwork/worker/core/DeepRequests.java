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
 */
final class DeepRequests {
    private static final Comparator<Attempt> ORDER =
            Comparator.<Attempt, Boolean>comparing(frame -> !frame.certain).thenComparingInt(frame -> -frame.depth);

    /** So many deep calls in a row, while none ends, are probably endless. Only one chain need reach the limit. */
    private static final int ENDLESS_CALLS = 20_000;

    /** If they turn out not to be, long steps should have kept the slots busy. So each such length earns a chain. */
    private static final long STEP_NANOS_PER_CHAIN = 500_000;

    /** It may list attempts that have closed, and have no request any more. */
    private final PriorityQueue<Attempt> frames = new PriorityQueue<>(ORDER);

    private final Run run;
    private final Calls calls;
    private long callEndedAt;
    private long callsSinceEnd;

    DeepRequests(Run run, Calls calls) {
        this.run = run;
        this.calls = calls;
    }

    /** Keeps a request for later if it is a deep plain call and there is no room, and returns whether it did. */
    boolean holdsBack(Request request) {
        Attempt frame = request.frame;
        if (frame.depth <= Run.SHALLOW
                || request.waiter() != Request.Waiter.BODY
                || frame.closed
                || frame.unopened != null) {
            return false;
        }
        callsSinceEnd++;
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

    /** While this holds, looking ahead would only begin more chains. */
    boolean seemsEndless() {
        if (callEndedAt != run.callEndedAt) {
            callEndedAt = run.callEndedAt;
            callsSinceEnd = 0;
        }
        return callsSinceEnd >= ENDLESS_CALLS;
    }

    /** How many chains may grow at a depth. It is never none, or the memory that they hold would not be freed. */
    private long chains(int depth) {
        long most = Math.max(1, run.width(depth));
        return seemsEndless() ? Math.min(most, 1 + run.stepNanos() / STEP_NANOS_PER_CHAIN) : most;
    }
}
