package dev.knotwork.worker.core;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Loss;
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
        Call call = Objects.requireNonNull(frame.call);
        frame.run.use(-Attempt.BYTES);
        call.frame = null;
        outbox.send(new KeyMessage.Release(call.key(), call.crashes), call.run);
        lend(call, frame.depth - 1);
        return taskOf(frame, frame.rank());
    }

    /** The task for the call of a frame that has this rank here. */
    static Task taskOf(Attempt frame, int rank) {
        Task task = taskOf(Objects.requireNonNull(frame.call), frame.depth - 1);
        Precedence place = frame.precedence;
        if (place == null || place.lineage().doubtful || rank == Task.NEW || (place.inherited() && rank > 0)) {
            return task;
        }
        // Its taker gives it a lineage of its own, which could otherwise be handed on for ever.
        return task.after(Loss.NO_DEATH, place.inherited() ? 1 : rank);
    }

    static Task.Name nameOf(Call call) {
        return taskOf(call, 0).name();
    }

    private static Task taskOf(Call call, int depth) {
        return new Task(call.callee.bundle(), call.callee.name(), call.arguments, depth, null);
    }

    Task lend(Call call, int depth) {
        call.become(State.LENT, call.run);
        call.lentAt = outbox.now;
        call.wasLent = true;
        call.reclaimed = false;
        call.order = outbox.nextOrder();
        loans.add(new Loan(call, call.order));
        outbox.send(new KeyMessage.Watch(call.key()), call.run);
        return taskOf(call, depth);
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
                call.become(State.WAITING, call.run);
                call.reclaimed = true;
                outbox.send(new KeyMessage.Claim(call.key()), call.run);
            }
        }
    }
}
