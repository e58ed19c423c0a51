package dev.knotwork.worker.core;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Task;
import dev.knotwork.worker.core.Call.State;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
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
        frame.run.use(-frame.bytes);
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
        call.setReclaimed(false);
        call.run.overdue.remove(call);
        call.order = outbox.nextOrder();
        outbox.send(new KeyMessage.Watch(call.key()), call.run);
    }

    /**
     * Claims the lent calls that are overdue, as far as there is memory to run them. If a thief holds one, this worker just becomes its stand-in.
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
                if (call.run.isOver || hasRoom(call.run)) {
                    claim(call);
                } else {
                    call.run.overdue.add(call);
                }
            }
        }
    }

    /**
     * Claims the loans that have waited for memory, as far as there is some now.
     *
     * @param still nothing of the run is moving here. A parent may then have one that it cannot do without.
     */
    void claimOverdue(Run run, boolean still) {
        while (!run.overdue.isEmpty() && (run.overdue.getFirst().state != State.LENT || hasRoom(run))) {
            claim(run.overdue.removeFirst());
        }
        if (still && run.reclaiming == 0 && !run.overdue.isEmpty()) {
            run.overdue.removeIf(call -> call.state != State.LENT);
            Map<Attempt, Boolean> stuck = new HashMap<>();
            // A thread that waits for a lock or a future may need any call.
            firstOverdue(run, Request::isDue)
                    .or(() -> firstOverdue(
                            run,
                            waiter -> run.load.blocked() > 0
                                    || stuck.computeIfAbsent(waiter.frame, Loans::hasOnlyOverdue)))
                    .ifPresent(run::force);
        }
    }

    private static Optional<Call> firstOverdue(Run run, Predicate<Request> awaitedBy) {
        for (Call call : run.overdue) {
            for (Request waiter = call.waiters; waiter != null; waiter = waiter.nextOfCall) {
                if (awaitedBy.test(waiter)) {
                    return Optional.of(call);
                }
            }
        }
        return Optional.empty();
    }

    private static boolean hasOnlyOverdue(Attempt parent) {
        for (Request request = parent.requests; request != null; request = request.nextOfFrame) {
            Call call = Objects.requireNonNull(request.call);
            if (!call.run.overdue.contains(call)) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasRoom(Run run) {
        return run.reclaiming < run.width(1);
    }

    void claim(Call call) {
        if (call.state == State.LENT) {
            call.become(State.WAITING, call.run);
            call.setReclaimed(true);
            outbox.send(new KeyMessage.Claim(call.key()), call.run);
        }
    }
}
