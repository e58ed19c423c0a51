package dev.knotwork.worker.core;

import dev.knotwork.code.branch.KeptCalls;
import dev.knotwork.values.Key;
import org.jspecify.annotations.Nullable;

/** One frame's wish for the outcome of one call. It is answered exactly once. */
public abstract class Request {
    /** A guess at the memory of a request and its call, without the arguments. */
    private static final int BYTES = 250;

    public final Attempt frame;
    final Callee callee;
    public final byte[] arguments;

    /** It changes if what is saved under it was computed for another environment. */
    public Key key;

    /** How it came to that key, if it did not begin there. */
    @Nullable
    Diversion diversion;

    /** The call that it waits for, while it is open. */
    @Nullable
    Call call;

    int placeInCall;

    /** It is higher for those that its frame has opened later. */
    int order;

    @Nullable
    Request previousOfFrame;

    @Nullable
    Request nextOfFrame;

    /** A guess at the memory that it keeps in use. */
    int bytes;

    /** It is a call of a {@link Series}. */
    boolean isHurried;

    /** Its call is to begin however short memory is. */
    boolean forced;

    /** A late grant has been given back for it. A watcher can make every grant late, so the next one is kept. */
    boolean keepsGrant;

    /** When its thread began to wait, if that could look ahead. */
    long askedAt;

    /** When it may next be reported as stalled. */
    long reportAt;

    /** The call's frame, if its own thread has been told to run that. */
    @Nullable
    Attempt nested;

    protected Request(Attempt frame, Callee callee, Key key, byte[] arguments) {
        this.frame = frame;
        this.callee = callee;
        this.key = key;
        this.arguments = arguments;
        bytes = bytesFor(arguments);
    }

    static int bytesFor(byte[] arguments) {
        return BYTES + arguments.length;
    }

    /** Who waits for a request. */
    public enum Waiter {
        /** No thread: the outcome goes into a list. */
        NOBODY,
        /** The frame's own thread. */
        BODY,
        /** A thread of its own, inside the lambda of a {@code map} or {@code fork}. */
        BRANCH,
        /** A thread that holds a lock. The callee may need that lock, so it runs on this thread. */
        LOCK_HOLDER,
        /** A thread that runs alone after a deadlock. It runs the callee too, and does not wait for others who have it. */
        ALONE;

        public boolean runsCallee() {
            return this == LOCK_HOLDER || this == ALONE;
        }
    }

    protected abstract Waiter waiter();

    /** Called on the scheduler's thread, so it must be quick. */
    protected abstract void answer(Outcome outcome);

    /** Whether a slot may give it a small value in the scheduler's place, and a little later. */
    protected boolean takesValueAnywhere() {
        return false;
    }

    /** Whether its call may be one of the {@link AskedRows}, if it is asked for and not offered. */
    protected boolean mayBeRow() {
        return false;
    }

    /** Tells a waiter that {@linkplain Waiter#runsCallee may} to run the call itself. It is answered afterwards, as usual. */
    protected void runHere(Attempt body) {
        throw new IllegalStateException("Only a lock holder runs its callee");
    }

    /** Whether its thread is in a child process, where it can run even a callee that may crash. */
    protected boolean isIsolated() {
        return false;
    }

    /** Whether its outcome can still matter. It cannot once an earlier item of the same {@code map} has thrown. */
    protected boolean isNeeded() {
        return !isWithdrawn();
    }

    /** Whether plain Java has turned out never to make this call, so that it is to be stopped. */
    protected boolean isWithdrawn() {
        return false;
    }

    /** For one that is withdrawn, but will probably be made again: what keeps its call going. */
    protected @Nullable KeptCalls keeper() {
        return null;
    }

    /** Whether plain Java would be in this call now, if it were in its frame. Only then can it close a cycle. */
    protected boolean isDue() {
        return !isEarly();
    }

    /** Whether its frame has only foreseen it. Nothing waits for it yet, so it closes no cycle and dooms no frame. */
    protected boolean isEarly() {
        return false;
    }

    /** Whether plain Java may have yet to come to this call, or may never come to it. */
    protected boolean isAhead() {
        return frame.isAhead() || isEarly();
    }

    /** How often its thread has waited before, for a plain call. */
    protected int earlierWaits() {
        return 0;
    }

    /** Whether it is all that its frame's task consists of. */
    protected boolean isForwarded() {
        return false;
    }

    /** Whether its thread could look ahead for more calls while it waits. */
    protected boolean mayFindWork() {
        return false;
    }

    protected void wakeToFindWork() {}

    /** Reads both its ends, which may be on two cache lines, and returns any number made from that. */
    final long prefetchWhole() {
        return reportAt + (nested == null ? 0 : 1);
    }

    /** Reads its neighbours among its frame's requests. */
    final long prefetchSiblings() {
        Request previous = previousOfFrame;
        Request next = nextOfFrame;
        return (previous == null ? 0 : previous.prefetchWhole()) + (next == null ? 0 : next.prefetchWhole());
    }

    /** Reads what {@link #answer} will need. */
    protected long prefetch() {
        return 0;
    }

    /** Whether it is among its function's requests in the run's figures. A stolen call is counted where it was made. */
    protected boolean isCounted() {
        return true;
    }

    /** Answers it, and takes back what {@link #charge} counted. One that was abandoned stays unanswered in the figures. */
    void settle(Outcome outcome) {
        frame.run.budget.use(-bytes);
        if (outcome != Outcome.ABANDONED && isCounted()) {
            callee.countUnanswered(frame.run.lane, -1);
        }
        if (!(outcome.isSmallValue
                && takesValueAnywhere()
                && !isHurried
                && !frame.isLost()
                && frame.run.lane.handsOver(this, outcome))) {
            answer(outcome);
        }
    }

    /** Counts it against its run's memory, and as unanswered. */
    void charge() {
        if (isCounted()) {
            callee.countUnanswered(frame.run.lane, 1);
        }
        bytes += waiter() == Waiter.BRANCH ? frame.run.budget.bodyBytes : 0;
        frame.run.budget.use(bytes);
    }
}
