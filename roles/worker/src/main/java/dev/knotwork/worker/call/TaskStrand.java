package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.AnswerDates;
import dev.knotwork.code.inputs.Faults;
import dev.knotwork.code.inputs.Footnote;
import dev.knotwork.code.statics.Doubts;
import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.Task;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.AnswerGate;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.ChildAttempt;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import dev.knotwork.worker.slot.Inbox;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Tally;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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
            Function function = programs.functionFor(task, lane);
            if (frame instanceof ChildAttempt isolated && isolated.isClaimed) {
                isolated.resolve(function);
                awaitRoom(function.footprint);
                Body.execute(this, frame);
                return;
            }
            if (!function.routine.isKnot()) {
                boolean mayCrash = task.crashes() == CrashCount.OVER_LIMIT || lane.isolation.covers(function);
                if (mayCrash && !frame.isAllowedInWorker()) {
                    post(_ -> lane.isolation.run(frame));
                } else if (isAdmitted(function)) {
                    Doubts doubts = function.routine.compareStatics(task.plainRoutine());
                    byte[] outcome = Body.evaluate(this, function, programs.argumentsOf(task));
                    Function ran = Objects.requireNonNull(this.function);
                    outcome = doubts == null ? outcome : settled(outcome, doubts, ran);
                    finish(
                            Outcomes.isFailure(outcome)
                                    ? outcome
                                    : AnswerDates.addTo(
                                            ran.dispatcher
                                                    .machine()
                                                    .footnotes
                                                    .addForClient(outcome, frame.inputsIfAny()),
                                            ran.originsOf(frame)));
                }
                return;
            }
            Doubts doubts = function.routine.compareStatics(task.plainRoutine());
            if (task.ticket() != null) {
                function.tally(lane.record).add(slotIndex, Tally.Figure.REQUESTS, 1);
            }
            Request request = new Forwarded(this, function, programs.argumentsOf(task), doubts);
            post(scheduler -> scheduler.ask(request));
        } catch (RuntimeException | Error failure) {
            tainted(failure);
            if (Faults.comesOfFullHeap(failure)) {
                frame.ranOutOfMemory();
            }
            finish(failed(task.plainRoutine(), failure));
        }
    }

    private void finish(byte[] outcome) {
        AnswerGate.pass(frame, outcome);
        post(new Inbox.Finished(frame, outcome));
    }

    /** An outcome, or else a refusal if it may owe something to static state that is not its caller's. */
    private static byte[] settled(byte[] outcome, Doubts doubts, Function function) {
        try {
            if (!Outcomes.isFailure(outcome)) {
                doubts.settle(function.dispatcher.machine().stamps());
            }
            return outcome;
        } catch (RuntimeException | Error failure) {
            return failed(function.name(), failure);
        }
    }

    private static byte[] failed(String routine, Throwable failure) {
        String reason = failure instanceof KnotworkException ? failure.getMessage() : null;
        return Outcomes.failure(reason != null ? reason : routine + " cannot run: " + failure);
    }

    /** A call whose outcome is the task's, as it stands, so no thread waits to decode it. */
    private static final class Forwarded extends Request {
        private final Function function;
        private final @Nullable Doubts doubts;

        Forwarded(UserStrand strand, Function function, byte[] arguments, @Nullable Doubts doubts) {
            super(strand.frame, function, function.keyOf(Relay.keyed(function.routine, arguments), strand), arguments);
            this.function = function;
            this.doubts = doubts;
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
        protected boolean mayBeRow() {
            return true;
        }

        @Override
        protected boolean isCounted() {
            return Objects.requireNonNull(frame.task()).ticket() != null;
        }

        @Override
        protected void answer(Outcome outcome) {
            Doubts left = doubts;
            if (left == null) {
                finish(outcome.bytes, outcome);
            } else {
                // The scheduler's thread must not wait for that.
                Thread.startVirtualThread(() -> finish(settled(outcome.bytes, left, function), outcome));
            }
        }

        private void finish(byte[] bare, Outcome saved) {
            byte[] answer =
                    AnswerDates.addTo(Footnote.forClient(bare, saved.footnote), function.originsForCaller(saved));
            ((RunLane) frame.lane()).post(Inbox.NO_SLOT, new Inbox.Finished(frame, answer));
        }
    }
}
