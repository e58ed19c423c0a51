package dev.knotwork.worker.core;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.values.KeyTable;
import org.jspecify.annotations.Nullable;

/** A key in flight on this worker, with the requests that wait for it. */
final class Call extends KeyTable.Entry {
    enum State {
        /** Claimed. The hub acts next, with Saved, Granted or Wait. */
        ASKED,
        /** Held elsewhere. Its holder acts next, or the hub if that holder is lost. */
        WAITING,
        /** Given away and watched. A thief acts next, or this worker claims it back in time. */
        LENT,
        /** Ours. Its frame acts next, or the control leader if that has just failed. */
        HELD,
        /** Computed and sent. The shard acts next, with Saved. */
        COMMITTING,
        /** No longer in the table. */
        GONE
    }

    /** Of the bundle in which it runs here. Requests from others may wait for it too. */
    Callee callee;

    /** Those of the request that gave it its callee. Others with the same key may differ in what no code can see. */
    byte[] arguments;

    /** The run that it is counted against. */
    Run run;

    State state = State.GONE;
    CrashCount crashes = CrashCount.NONE;

    long lentAt;
    boolean wasLent;

    /** It is in {@link Retries}. */
    boolean hasFailedHere;

    /** Tells one loan of it from the next. */
    long order;

    @Nullable
    Attempt frame;

    byte @Nullable [] result;

    /** By the time that the result is saved, reading its length would be a trip to memory. */
    int resultBytes;

    /** What the shard will answer with if this result is the one that it keeps. */
    int resultChecksum;

    /** The first of the requests that wait for it. */
    @Nullable
    Request waiters;

    final @Nullable Diversion diversion;

    Call(Request first) {
        super(first.key);
        diversion = first.diversion;
        callee = first.callee;
        arguments = first.arguments;
        run = first.frame.run;
    }

    /** Whether this worker has been granted it, and has not given it up. */
    boolean isOurs() {
        return state == State.HELD || state == State.COMMITTING;
    }

    /** Whether all who wait for it are ahead of their turns. */
    boolean isAhead() {
        Request request = waiters;
        while (request != null && request.isAhead()) {
            request = request.nextOfCall;
        }
        return request == null;
    }

    /** Reads both its ends, which may be on two cache lines. */
    long prefetchWhole() {
        return key().high() + resultBytes + (waiters == null ? 0 : 1);
    }

    /** Changes state, and keeps its run's counts true. */
    void become(State next, Run owner) {
        count(-1);
        state = next;
        run = owner;
        count(1);
    }

    private void count(int change) {
        if (state == State.ASKED) {
            run.asking += change;
        } else if (state == State.HELD) {
            run.held += change;
        } else if (state == State.COMMITTING) {
            run.committing += change;
            run.budget.use((long) change * resultBytes);
        } else if (state == State.LENT && hasFailedHere) {
            run.handedOver += change;
        }
    }

    void add(Request request) {
        request.call = this;
        request.nextOfCall = waiters;
        if (waiters != null) {
            waiters.previousOfCall = request;
        }
        waiters = request;
    }

    void remove(Request request) {
        Request previous = request.previousOfCall;
        Request next = request.nextOfCall;
        if (previous == null) {
            waiters = next;
        } else {
            previous.nextOfCall = next;
        }
        if (next != null) {
            next.previousOfCall = previous;
        }
        request.call = null;
        request.previousOfCall = null;
        request.nextOfCall = null;
    }
}
