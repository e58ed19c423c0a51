package dev.knotwork.worker.call;

import dev.knotwork.code.branch.KeptCalls;
import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.AttemptHost;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import dev.knotwork.worker.slot.Inbox;
import dev.knotwork.worker.slot.Strand;
import dev.knotwork.worker.slot.Tally;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A request that the calling strand waits for. */
final class Wait extends Request implements Strand.Awaited, Inbox.News {
    private final Thread thread = Thread.currentThread();
    private final UserStrand strand;
    private final Waiter waiter;
    private final boolean isAhead;
    private final int earlierWaits;
    private final ItemOrder.@Nullable Place place;
    private volatile @Nullable Outcome outcome;
    private volatile @Nullable Attempt toRunHere;

    /** Whether it is to look for its next calls once slots are idle, and whether they now are. */
    private volatile boolean mayLook;

    private volatile boolean shouldLook;

    /** Its body has started over. The call goes on, since the body is likely to make it again. */
    private volatile boolean isLeft;

    private Wait(UserStrand strand, Function function, Key key, byte[] arguments) {
        super(strand.frame, function, key, arguments);
        this.strand = strand;
        place = strand.place;
        earlierWaits = (int) Math.min(strand.waits, Integer.MAX_VALUE);
        isAhead = frame.isAhead() || (strand.sequence != null && strand.sequence.isAhead());
        waiter = strand.alone != null || (strand.permit != null && strand.locks > 0)
                ? Waiter.ALONE
                : strand.locks > 0 ? Waiter.LOCK_HOLDER : strand.turn != null ? Waiter.BRANCH : Waiter.BODY;
    }

    static Outcome forCall(UserStrand strand, Function function, Key key, byte[] arguments) {
        EarlyCalls.Early early = EarlyCalls.reached(strand, key);
        Outcome known = early == null ? null : early.take();
        if (known != null) {
            return known;
        }
        Permit.beforeWaiting(strand);
        Wait wait = new Wait(strand, function, key, arguments);
        strand.waits++;
        long since = strand.latestKnownTime();
        boolean isUnforeseen = early == null;
        wait.mayLook = isUnforeseen || EarlyCalls.mayLookFurther(strand);
        Turn turn = strand.turn;
        if (turn == null || !turn.beforeWaiting(wait.waiter == Waiter.BRANCH ? wait : null)) {
            strand.post(wait);
        }

        while (true) {
            strand.await(wait);
            Outcome outcome = wait.outcome;
            Attempt body = wait.toRunHere;
            if (body != null) {
                wait.toRunHere = null;
                runNested(strand, body);
            } else if (outcome != null) {
                wait.outcome = null; // The scheduler's lists keep an answered request until they are swept.
                if (early != null) {
                    early.answer(outcome);
                }
                CallTimes.waited(strand, since, function, outcome);
                strand.awaitRoom();
                Permit.take(strand);
                Permit.stopIfAbandoned(strand);
                return outcome;
            } else if (strand.isAheadOfFork()) {
                wait.frame.willLeaveCalls();
                wait.isLeft = true;
                strand.stopIfAheadOfFork();
            } else {
                if (isUnforeseen) {
                    EarlyCalls.beforeWaiting(strand);
                } else if (strand.early != null) {
                    strand.early.lookFurther();
                }
                isUnforeseen = false;
                wait.mayLook = EarlyCalls.mayLookFurther(strand);
                wait.shouldLook = false;
            }
        }
    }

    private static void runNested(UserStrand strand, Attempt body) {
        Attempt frame = strand.frame;
        Tally tally = strand.tally;
        Function function = strand.function;
        Turn turn = strand.turn;
        Throwable taint = strand.taint;
        int callersLocks = strand.callersLocks;
        ClassLoader loader = Thread.currentThread().getContextClassLoader();
        strand.callersLocks = strand.locks;
        UserStrand.Level caller = strand.caller;
        strand.caller = new UserStrand.Level(frame, function, caller);
        strand.frame = body;
        ItemOrder.Place place = strand.place;
        strand.place = null;
        strand.turn = null;
        strand.taint = null;
        try {
            Body.execute(strand, body);
        } finally {
            strand.frame = frame;
            strand.caller = caller;
            strand.tally = tally;
            strand.runs(function);
            strand.turn = turn;
            strand.place = place;
            strand.taint = taint;
            strand.callersLocks = callersLocks;
            UserStrand.useLoader(loader);
        }
    }

    @Override
    public void tell(AttemptHost scheduler) {
        scheduler.ask(this);
    }

    @Override
    protected boolean isDue() {
        return !isLeft && (place == null || place.isDue());
    }

    @Override
    protected int earlierWaits() {
        return earlierWaits;
    }

    @Override
    protected boolean isAhead() {
        return isAhead;
    }

    @Override
    protected boolean isWithdrawn() {
        return place != null && place.isWithdrawn();
    }

    @Override
    protected @Nullable KeptCalls keeper() {
        return place == null || waiter.runsCallee() ? null : place.order().keeper();
    }

    @Override
    protected boolean mayFindWork() {
        return mayLook;
    }

    @Override
    protected void wakeToFindWork() {
        // It cannot look while a callee runs on its thread, and a thread that is woken again and again seems to be in
        // no deadlock.
        if (!shouldLook) {
            shouldLook = true;
            LockSupport.unpark(thread);
        }
    }

    @Override
    public boolean hasHappened() {
        return outcome != null || toRunHere != null || shouldLook || (!waiter.runsCallee() && strand.isAheadOfFork());
    }

    @Override
    protected boolean takesValueAnywhere() {
        return !waiter.runsCallee();
    }

    @Override
    protected boolean mayBeRow() {
        return !waiter.runsCallee();
    }

    @Override
    protected long prefetch() {
        return strand.prefetchToWake();
    }

    @Override
    public long prefetchToResume() {
        Outcome answer = outcome;
        return answer == null ? 0 : answer.bytes.length;
    }

    @Override
    protected Waiter waiter() {
        return waiter;
    }

    @Override
    protected void answer(Outcome answer) {
        outcome = answer;
        LockSupport.unpark(thread);
    }

    @Override
    protected void runHere(Attempt body) {
        toRunHere = body;
        LockSupport.unpark(thread);
    }
}
