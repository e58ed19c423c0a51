package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.branch.Sequence;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.inputs.CallInputs;
import dev.knotwork.code.inputs.Faults;
import dev.knotwork.code.inputs.PassingFault;
import dev.knotwork.guard.runtime.Permits;
import dev.knotwork.values.call.OutOfTurn;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Seal;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.HeapTrial;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.RowResult;
import dev.knotwork.worker.slot.Inbox;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Tally;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The strand of a granted call: runs the function's own code, and hands in the outcome without waiting for it. */
final class Body extends UserStrand {
    /** How often a body is run before it is blamed for a passing fault, or for a call from some other thread. */
    static final int ATTEMPTS = 3;

    private static final byte[] EXHAUSTED =
            Outcomes.failure("A call ran out of memory or stack, with none left to describe it.");

    /** How often a body may start over. Each time, one of its lambdas is marked to be run with more care. */
    private static final int MOST_STARTS = 1000;

    /** How many spoiled copies of its program an attempt may leave, apart from those that a lesson may have cost. */
    private static final int MOST_TIERS = 10;

    /** Unwinds a body, and so frees its locks, to run it again. A pure function cannot tell. */
    static final class StartOver extends KnotworkException {
        private static final long serialVersionUID = 1;

        StartOver(String message) {
            super(message);
        }
    }

    /** Has a body run again, since a thread that may be its own was refused. */
    private static final class Suspect extends Exception {
        private static final long serialVersionUID = 1;
    }

    Body(RunLane lane, Attempt frame) {
        super(lane, frame);
    }

    @Override
    protected boolean isBody() {
        return true;
    }

    @Override
    protected void work() {
        if (isAdmitted((Function) frame.callee())) {
            execute(this, frame);
        }
    }

    /** Runs a granted call on a strand, which is a lock holder's if it is not the call's own. */
    static void execute(UserStrand strand, Attempt frame) {
        byte[] outcome = Outcome.ABANDONED.bytes;
        Outcome ofRow = null;
        try {
            if (!frame.isClosed()) {
                Function callee = (Function) frame.callee();
                Function function = callee.dispatcher.program.claim(callee, strand.lane);
                Tally tally = countStart(strand, function);
                long began = strand.latestKnownTime();
                long waits = strand.waits;
                outcome = evaluate(strand, function, frame.arguments());
                countEnd(strand, tally, outcome);
                if (!Outcomes.isFailure(outcome)) {
                    byte[] bare = outcome;
                    outcome = Objects.requireNonNull(strand.function).toSave(bare, frame);
                    ofRow = RowResult.outcomeOf(frame, outcome, bare);
                }
                CallTimes.ended(strand, function, tally, began, waits);
            }
        } catch (KnotworkException notLoaded) {
            outcome = Outcomes.failure(String.valueOf(notLoaded.getMessage()));
        } catch (Exception fault) {
            outcome = Outcomes.failure(
                    "Knotwork cannot finish a call of " + frame.callee().label() + ": " + fault);
        } catch (Error exhausted) {
            strand.tainted(exhausted);
            outcome = EXHAUSTED;
        }
        strand.post(
                ofRow == null
                        ? new Inbox.Finished(frame, outcome)
                        : new Inbox.RowEnded(frame, outcome, ofRow, strand.waits > 0));
    }

    private static Tally countStart(UserStrand strand, Function function) {
        Tally tally = function.tally(strand.lane.record);
        tally.add(
                strand.slotIndex,
                Tally.Figure.EXECUTIONS,
                function.routine.step().runsBody() ? 1 : 0);
        tally.add(strand.slotIndex, Tally.Figure.REQUESTS, 1);
        strand.tally = tally;
        return tally;
    }

    private static void countEnd(UserStrand strand, Tally tally, byte[] outcome) {
        tally.add(strand.slotIndex, Tally.Figure.RESULT_BYTES, Envelope.length(outcome));
        if (Envelope.length(outcome) > outcome.length) {
            // It has been counted as content too.
            strand.lane.record.countContent(outcome.length - Envelope.length(outcome));
        }
        if (!strand.frame.isClosed()) {
            tally.add(strand.slotIndex, Tally.Figure.REQUESTS, -1);
        }
    }

    /** Runs a routine's code, and then waits for the lambdas of its forks, which may be in conflict with it. */
    static @Nullable Object runToEnd(UserStrand strand, Function function, Received received, BodyScope scope)
            throws Throwable {
        Sequence outer = strand.sequence;
        strand.sequence = null;
        int locks = strand.locks;
        BodyScope callers = strand.body;
        strand.body = scope;
        scope.arguments = received.values();
        Permit callersPermit = strand.permit;
        Permit.take(strand);
        scope.enter();
        try {
            if (function.door != null && strand.frame.isClosed()) {
                throw Stopped.in(strand);
            }
            return function.routine.runBody(received.values());
        } finally {
            try {
                strand.body = callers;
                function.dispatcher.program.helperCaches.ended(scope);
                if (scope.hasUsedThreads() && (strand.frame.isClosed() || scope.isToStop)) {
                    function.dispatcher.program.mayHaveOrphans(strand.frame.mustStop());
                }
                if (strand.locks > locks) {
                    strand.locks = locks;
                    strand.hasLeftLock = true;
                    if (strand.taint != null || scope.refusal() != null) {
                        function.dispatcher.program.spoil(); // Plain Java might have come to the unlock.
                    }
                }
                if (strand.sequence != null && strand.taint == null) {
                    strand.sequence.finish();
                }
                if (scope.hasUsedThreads()) {
                    function.mayCacheResultsOf(strand.frame);
                }
                if ((strand.frame.usesCaches || scope.hasUsedThreads())
                        && function.dispatcher.program.mayUseOwnCaches(strand.frame)) {
                    function.dispatcher.giveCachedFailuresTo(strand.frame);
                }
            } finally {
                strand.sequence = outer;
                Permit.giveBack(strand, callersPermit);
                Permits.settle(scope);
                scope.exit();
            }
        }
    }

    /**
     * Runs a routine's code until it has run undisturbed, and encodes how it ended. Every outcome that is saved or handed
     * to a caller comes from here. A run is disturbed if it was told to stop, if its copy of the program was spoiled
     * before it ended, or if it carried on after a passing fault.
     */
    static byte[] evaluate(UserStrand strand, Function first, byte[] arguments) {
        LoadedProgram callers = strand.alone;
        try {
            return evaluate(strand, first, arguments, callers);
        } finally {
            Alone.leave(strand, callers);
        }
    }

    private static byte[] evaluate(
            UserStrand strand, Function first, byte[] arguments, @Nullable LoadedProgram callers) {
        Function function = first;
        Attempt frame = strand.frame;
        for (int faults = 0, strays = 0, doubts = 0, copies = 1; ; ) {
            if (frame.isAhead() && function.dispatcher.program.lessons.isKeptToTurn(function.name())) {
                strand.runs(function);
                return OutOfTurn.outcome();
            }
            if (Alone.isNeeded(strand, function) || strays >= ATTEMPTS - 1) {
                function = Alone.enter(strand, function, callers);
                if (frame.isClosed()) {
                    return Outcome.ABANDONED.bytes;
                }
            }
            LoadedProgram alone = strand.alone;
            // An earlier call that ran alone there may have left a thread.
            boolean mayBlame = alone != null && strays >= (alone.turnstile.hasHadOneThread() ? ATTEMPTS - 1 : ATTEMPTS);
            byte[] outcome;
            try {
                outcome = run(strand, function, arguments, mayBlame);
            } finally {
                endUseOfOutside(frame, function);
            }
            LoadedProgram program = function.dispatcher.program;
            Throwable taint = strand.taint;
            if (taint == null && !frame.mustStop() && !program.isSpoiled()) {
                return outcome;
            }
            if (taint instanceof OutOfTurn && frame.usesCaches) {
                program.lessons.keepToTurn(function.name());
            }
            if (frame.isClosed()) {
                return Outcome.ABANDONED.bytes;
            }
            if (taint instanceof PassingFault fault && !fault.hasEscaped()) {
                if (fault.counts && ++faults == ATTEMPTS) {
                    return Outcomes.failure(fault.explain(function.label(), ATTEMPTS));
                }
            } else if (taint != null && !(taint instanceof Stopped || taint instanceof Suspect)) {
                // The threads of a spoiled copy are stopped, which can make sound code fail in any way.
                boolean isInDoubt = frame.wasSpoiledFirst && !(taint instanceof OutOfMemoryError);
                if (!isInDoubt || ++doubts == ATTEMPTS) {
                    return outcome; // It is a failure, with a cause of its own.
                }
            }
            String stray = program.isSpoiled() ? program.stray() : null;
            if (stray != null && mayBlame) {
                return Outcomes.failure(stray);
            }
            strays += stray != null || taint instanceof Suspect ? 1 : 0;
            if (program.isSpoiled()) {
                if (!program.isOutlearned() && copies++ > MOST_TIERS) {
                    return Outcomes.failure(function.label() + " was begun " + (MOST_TIERS + 1) + " times, and each"
                            + " time a call that used one of its program's caches failed or was stopped. Call it again,"
                            + " or put a @Knot function in the cache's place.");
                }
                function = Alone.isNeeded(strand, function) ? function : program.afresh(function, strand.lane);
                strand.early = null;
            }
            strand.taint = null;
            frame.disturbedIn = null;
            frame.hasStartedOver = true;
        }
    }

    static void checkSeals(Function function, Attempt frame) {
        for (Seal seal : frame.seals()) {
            seal.checkAfter(function.label());
        }
    }

    private static void endUseOfOutside(Attempt frame, Function function) {
        CallInputs inputs = frame.inputsIfAny();
        if (inputs != null) {
            function.dispatcher.machine().ended(inputs, frame.usesCaches, frame.isClosed() || frame.mustStop());
        }
    }

    /**
     * Runs a routine's code in one copy of its program. The outcome is a failure if the strand is left with a taint.
     *
     * @param mayBlame whether a {@link BodyScope#stray} is surely its own
     */
    @SuppressWarnings("ReferenceEquality")
    private static byte[] run(UserStrand strand, Function function, byte[] arguments, boolean mayBlame) {
        LoadedProgram program = function.dispatcher.program;
        Signature signature = function.routine.signature();
        UserStrand.useLoader(function.dispatcher.loader);
        strand.runs(function);
        Received received = null;
        Throwable ofData = null;
        Throwable ofCode = null;
        try {
            if (!function.routine.step().runsBody()) {
                return function.routine.step() == Step.CONTAINING
                        ? Containment.answer(function.routine, strand, arguments)
                        : Relay.answer(function.routine, strand, arguments);
            }
            for (int attempt = 1; ; attempt++) {
                if (attempt > 1 && program.isSpoiled()) {
                    return Outcome.ABANDONED.bytes;
                }
                Object result = null;
                Throwable thrown = null;
                received = signature.receive(arguments);
                BodyScope scope = new BodyScope(function, strand.frame);
                if (function.watch != null) {
                    HeapTrial.begin(strand.frame, received);
                }
                try {
                    result = runToEnd(strand, function, received, scope);
                } catch (Throwable own) {
                    thrown = own;
                    if (strand.taint instanceof PassingFault fault && !(own instanceof Stopped)) {
                        fault.leaving(own);
                    }
                }
                if (function.watch != null) {
                    HeapTrial.end(strand.frame, thrown, scope.stray());
                }
                strand.received = received;
                ofCode = thrown;
                function.dispatcher.machine().returned(strand.frame.inputsIfAny(), strand.frame.usesCaches);
                if (strand.taint instanceof StartOver && attempt < MOST_STARTS) {
                    strand.taint = null;
                    strand.frame.disturbedIn = null;
                    strand.frame.hasStartedOver = true;
                    continue;
                }
                if (scope.isToStop && strand.taint instanceof Stopped) {
                    strand.taint = null;
                }
                Throwable stray = strand.taint == null ? scope.stray() : null;
                if (stray != null && Faults.comesOfFullHeap(stray)) {
                    strand.frame.ranOutOfMemory();
                }
                if (stray != null && !mayBlame) {
                    program.strayed(stray);
                    strand.taint = new Suspect();
                    return Outcome.ABANDONED.bytes;
                }
                thrown = scope.verdict(strand, thrown, arguments);
                ofData = thrown != null && scope.isOfData(strand, thrown) ? thrown : null;
                OverruledCatch.explain(function.label(), thrown, strand.taint);
                if (ofData == null && (thrown instanceof KnotworkException || thrown instanceof Error)) {
                    throw thrown;
                }
                if (strand.taint == null) {
                    received.checkUnchanged();
                }
                checkSeals(function, strand.frame);
                Containment.requireOwnLimit(function, strand.frame);
                if (thrown != null || strand.taint != null) {
                    throw thrown != null ? thrown : strand.taint;
                }
                strand.frame.hasReturned = true;
                byte[] outcome = received.encodeResult(result);
                String table = scope.tableToCheck();
                if (table != null) {
                    function.orderCheck.confirm(strand, table, new OrderCheck.Ended(arguments, result, outcome));
                }
                if (strand.taint != null) {
                    throw strand.taint;
                }
                return outcome;
            }
        } catch (Throwable thrown) {
            if (thrown instanceof OutOfMemoryError && strand.taint == null) {
                strand.tainted(thrown);
            }
            if (thrown instanceof Error && thrown != strand.taint && Faults.comesOfFullHeap(thrown)) {
                strand.frame.ranOutOfMemory();
            }
            function.dispatcher.reload.after(function.dispatcher.machine().faults(), thrown, strand);
            if (strand.frame.isClosed()) {
                return Outcome.ABANDONED.bytes;
            }
            byte[] harm = Containment.failureOf(function, strand, thrown, ofCode, received);
            return harm != null
                    ? harm
                    : function.encodeThrown(thrown, strand.taint, arguments, received, thrown == ofData);
        }
    }
}
