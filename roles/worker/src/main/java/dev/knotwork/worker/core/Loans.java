package dev.knotwork.worker.core;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Task;
import dev.knotwork.worker.core.Call.State;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The calls that a worker has given to others. It watches their keys, and claims those that no thief ends in time. */
final class Loans {

    private static final long IDLE_LOAN_NANOS = 60_000_000;

    /** A call can come back and be lent again, and its old loan must not then hold up those behind it. */
    private record Loan(Call call, long order) {}

    private final ArrayDeque<Loan> loans = new ArrayDeque<>();
    private final Calls calls;
    private final Outbox outbox;

    Loans(Calls calls, Outbox outbox) {
        this.calls = calls;
        this.outbox = outbox;
    }

    /** Attaches a request to its call, and returns the call as a task for another worker if it is new. */
    @Nullable
    Task lend(Request request) {
        Call call = calls.attach(request);
        return call == null ? null : lend(call, request.frame.depth);
    }

    /** Gives up the claim of a frame that has not begun, and returns its call as a task if it is still wanted. */
    @Nullable
    Task lend(Attempt frame) {
        if (frame.closed) {
            calls.finish(frame, Outcome.ABANDONED.bytes);
            return null;
        }
        Call call = Objects.requireNonNull(frame.call());
        frame.run.budget.use(-frame.bytes);
        call.frame = null;
        outbox.send(new KeyMessage.Release(call.key(), call.crashes), call.run);
        return lend(call, frame.depth - 1);
    }

    static Task taskOf(Attempt frame) {
        return taskOf(Objects.requireNonNull(frame.call()), frame.depth - 1);
    }

    static Task taskOf(Call call, int depth) {
        return new Task(
                call.callee.bundle(), Task.marked(call.callee.name(), call.isAhead()), call.arguments, depth, null);
    }

    Task lend(Call call, int depth) {
        watch(call, outbox);
        loans.add(new Loan(call, call.order));
        return taskOf(call, depth);
    }

    /** Leaves a call to others. The caller must see that it is claimed again in time. */
    static void watch(Call call, Outbox outbox) {
        call.become(State.LENT, call.run);
        call.lentAt = outbox.now;
        call.wasLent = true;
        call.order = outbox.nextOrder();
        outbox.send(new KeyMessage.Watch(call.key()), call.run);
    }

    /**
     * Claims the lent calls that are overdue. If a thief holds one, this worker just becomes its stand-in.
     *
     * @param idleSlots these have nothing else to do, so each may as well run what a thief has not started, or never got
     */
    void reclaim(int idleSlots) {
        for (Loan loan; (loan = loans.peek()) != null; loans.remove()) {
            Call call = loan.call();
            if (call.state == State.LENT && call.order == loan.order()) {
                boolean early = idleSlots-- > 0 && !call.run.isSurging();
                if (outbox.now < call.lentAt + (early ? IDLE_LOAN_NANOS : FailureTimes.LOAN_NANOS)) {
                    return;
                }
                claim(call);
            }
        }
    }

    void claim(Call call) {
        if (call.state == State.LENT) {
            call.become(State.WAITING, call.run);
            outbox.send(new KeyMessage.Claim(call.key()), call.run);
        }
    }
}
