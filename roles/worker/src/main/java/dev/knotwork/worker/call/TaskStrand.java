package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.Task;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.ChildAttempt;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import dev.knotwork.worker.slot.Inbox;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Tally;
import java.util.Objects;

/** Starts a task from the hub: loads its program, and then makes its call or runs its client's lambda. */
final class TaskStrand extends UserStrand {
    private final Task task;
    private final Programs programs;

    TaskStrand(RunLane lane, Attempt frame, Task task, Programs programs) {
        super(lane, frame);
        this.task = task;
        this.programs = programs;
    }

    @Override
    protected void work() {
        try {
            Function function = programs.functionOf(task);
            if (frame instanceof ChildAttempt isolated && function.routine.isKnot()) {
                // The worker holds its claim.
                isolated.resolve(function);
                Body.execute(this, frame);
                return;
            }
            if (!function.routine.isKnot()) {
                boolean mayCrash = task.crashes() == CrashCount.OVER_LIMIT || lane.isolation.covers(function);
                if (mayCrash && !frame.isAllowedInWorker()) {
                    post(_ -> lane.isolation.run(frame));
                } else if (isAdmitted(function)) {
                    finish(Body.evaluate(this, function, programs.argumentsOf(task)));
                }
                return;
            }
            if (task.ticket() != null) {
                function.tally(lane.record).add(slotIndex, Tally.Figure.REQUESTS, 1);
            }
            Request request = new Forwarded(this, function, programs.argumentsOf(task));
            post(scheduler -> scheduler.ask(request));
        } catch (RuntimeException | Error failure) {
            tainted(failure);
            String reason = failure instanceof KnotworkException ? failure.getMessage() : null;
            finish(Outcomes.failure(reason != null ? reason : task.routine() + " cannot run: " + failure));
        }
    }

    private void finish(byte[] outcome) {
        post(new Inbox.Finished(frame, outcome));
    }

    /** A call whose outcome is the task's, as it stands, so no thread waits to decode it. */
    private static final class Forwarded extends Request {
        Forwarded(UserStrand strand, Function function, byte[] arguments) {
            super(strand.frame, function, function.keyOf(arguments, strand), arguments);
        }

        @Override
        protected Waiter waiter() {
            return Waiter.NOBODY;
        }

        @Override
        protected boolean isForwarded() {
            return true;
        }

        @Override
        protected boolean isCounted() {
            return Objects.requireNonNull(frame.task()).ticket() != null;
        }

        @Override
        protected void answer(Outcome outcome) {
            ((RunLane) frame.lane()).post(Inbox.NO_SLOT, new Inbox.Finished(frame, outcome.bytes));
        }
    }
}
