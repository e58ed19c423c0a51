package dev.knotwork.worker.core;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.values.KeyTable;
import java.util.Arrays;
import java.util.Objects;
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
    WorkerRun run;

    State state = State.GONE;

    /** The tick of its run in which it came to that state. */
    private int since;

    CrashCount crashes = CrashCount.NONE;

    long lentAt;
    boolean wasLent;

    /** Its hub may know nothing of it. See {@link Outbox#claim(long, long, Run, boolean)}. */
    boolean inSection;

    /** It is a call of a {@link Series}. */
    final boolean isHurried;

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

    /** The requests that wait for it. Hundreds may, and in a linked list each would be a trip to memory of its own. */
    private @Nullable Request[] waiters = new Request[1];

    private int waiterCount;

    final @Nullable Diversion diversion;

    Call(Request first) {
        super(first.key);
        isHurried = first.isHurried;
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
        for (int i = 0; i < waiterCount; i++) {
            if (!waiter(i).isAhead()) {
                return false;
            }
        }
        return true;
    }

    boolean isWanted() {
        return waiterCount > 0;
    }

    /** Those of other bundles might turn its result down, and in theirs it might end where here it never does. */
    boolean isWantedInItsBundle() {
        for (int i = 0; i < waiterCount; i++) {
            Callee wanted = waiter(i).callee;
            if (wanted == callee
                    || (wanted.bundle().equals(callee.bundle())
                            && wanted.limitOfContain() == callee.limitOfContain())) {
                return true;
            }
        }
        return false;
    }

    /** From now on it is begun as this request would have it. */
    void adopt(Request request) {
        callee = request.callee;
        arguments = request.arguments;
    }

    int waiterCount() {
        return waiterCount;
    }

    /** They count from the newest, more or less. */
    Request waiter(int index) {
        return Objects.requireNonNull(waiters[waiterCount - 1 - index]);
    }

    /** Adds as many of them to an array as fit, without reading any. Returns where they end. */
    int copyWaiters(@Nullable Object[] to, int at) {
        int end = at;
        for (int i = waiterCount - 1; i >= 0 && end < to.length; i--) {
            to[end++] = waiters[i];
        }
        return end;
    }

    /** Reads both its ends, which may be on two cache lines. */
    long prefetchWhole() {
        return key().low() + waiterCount + (diversion == null ? 0 : 1);
    }

    long prefetchWaiters() {
        return waiters.length;
    }

    /** Changes state, and keeps its run's counts true. */
    void become(State next, WorkerRun owner) {
        become(next, owner, owner.tick());
    }

    void become(State next, WorkerRun owner, int tick) {
        count(-1);
        since = tick;
        state = next;
        run = owner;
        count(1);
    }

    private void count(int change) {
        run.count(state, change, resultBytes, since);
        if (state == State.LENT && hasFailedHere) {
            run.handedOver += change;
        }
    }

    void setResult(byte[] outcome) {
        result = outcome;
        resultBytes = outcome.length;
        resultChecksum = KeyMessage.Won.checksumOf(outcome, 0, outcome.length);
    }

    void add(Request request) {
        if (waiterCount == waiters.length) {
            waiters = Arrays.copyOf(waiters, 2 * waiterCount + 3);
        }
        request.call = this;
        request.placeInCall = waiterCount;
        waiters[waiterCount++] = request;
    }

    void remove(Request request) {
        Request newest = waiter(0);
        newest.placeInCall = request.placeInCall;
        waiters[request.placeInCall] = newest;
        waiters[--waiterCount] = null;
        request.call = null;
    }
}
