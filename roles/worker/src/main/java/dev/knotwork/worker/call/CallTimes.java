package dev.knotwork.worker.call;

import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.protocol.LongestOfFunction;
import dev.knotwork.protocol.TimedCall;
import dev.knotwork.values.Pinned;
import dev.knotwork.values.call.Received;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.AttemptTiming;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.slot.Tally;
import org.jspecify.annotations.Nullable;

/**
 * Finds the calls for a run's profile. It compares times that the slots and their watchdog have taken anyway, and reads the
 * clock only for a call that is among its function's longest. The watchdog may be some milliseconds behind, so shorter ones can be missed.
 */
final class CallTimes {
    private CallTimes() {}

    /** A strand has gone on after a wait that began at this time. */
    static void waited(UserStrand strand, long since, Function callee, Outcome outcome) {
        long nanos = strand.stepBegan() - since;
        if (nanos >= AttemptTiming.LEAST_NANOS) {
            strand.frame.timing().waited(nanos, callee, outcome);
        }
    }

    /** @param waitsBefore how often the strand had waited when the body began */
    static void ended(UserStrand strand, Function function, Tally tally, long began, long waitsBefore) {
        long known = strand.latestKnownTime();
        if (known - began > LongestOfFunction.LEAST_NANOS || function.firstEndedAt == 0) {
            try {
                consider(strand, function, tally.longest, began, known, strand.waits - waitsBefore);
            } catch (RuntimeException | Error _) {
                // The outcome is made by now, and not even a full heap may change it.
            }
        }
        strand.received = null;
    }

    private static void consider(
            UserStrand strand, Function function, LongestOfFunction lists, long began, long known, long waits) {
        if (function.firstEndedAt == 0) {
            function.firstEndedAt = System.nanoTime();
        }
        Attempt frame = strand.frame;
        AttemptTiming timing = frame.timingIfAny();
        boolean isFirst = began - function.firstEndedAt < 0;
        long inStep = known - Math.max(began, strand.stepBegan());
        long own = inStep + (timing == null ? 0 : timing.nanosOnSlots());
        boolean runsBody = function.routine.step().runsBody();
        boolean isLong = known - began > lists.whole().floor()
                || (runsBody && own > lists.own(isFirst).floor());
        if (!isLong || frame.isClosed() || frame.task() != null) {
            return;
        }
        long late = System.nanoTime() - known;
        AttemptTiming.Wait wait = timing == null ? null : timing.longestWait();
        TimedCall call = new TimedCall(
                function.label(),
                runsBody ? describe(strand.received) : "",
                frame.key(),
                known + late - began,
                own + late,
                isFirst && runsBody,
                runsBody ? 1 : 0,
                wait == null
                        ? TimedCall.Waits.NONE
                        : new TimedCall.Waits(waits, wait.nanos(), wait.callee().label(), wait.key()));
        Pinned.run(lists, () -> {
            TimedCall callee = lists.whole().find(call.waits().key());
            lists.whole().offer(callee != null && call.continuesIn(callee) ? call.followedBy(callee) : call);
            if (runsBody) {
                lists.own(isFirst).offer(call);
            }
        });
    }

    private static String describe(@Nullable Received arguments) {
        Scope own = new Scope(Scope.Kind.RUNTIME, "").enter();
        try {
            return arguments == null ? "" : arguments.describe();

        } finally {
            own.exit();
        }
    }
}
