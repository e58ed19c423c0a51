package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.inputs.CallInputs;
import dev.knotwork.code.inputs.Machine;
import dev.knotwork.code.inputs.PassingFault;
import dev.knotwork.code.inputs.RunningCall;
import dev.knotwork.code.inputs.Traversals;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.worker.slot.RunLane;
import org.jspecify.annotations.Nullable;

/** Tells a program's {@link Machine} of the call that the current strand works for, and takes its word of mishaps. */
final class StrandCall implements RunningCall {
    private final CallDispatcher dispatcher;
    private final LoadedProgram program;

    StrandCall(CallDispatcher dispatcher, LoadedProgram program) {
        this.dispatcher = dispatcher;
        this.program = program;
    }

    @Override
    public void refused(KnotworkException refusal) {
        mishap(refusal);
        UserStrand strand = UserStrand.current();
        if (strand != null && refusal.equals(strand.taint)) {
            strand.refusal = refusal;
        }
    }

    @Override
    public void mishap(Throwable failure) {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.tainted(failure);
        } else if (failure instanceof OutOfMemoryError) {
            var _ = dispatcher.stray(new KnotworkException("A thread inside a @Knot function met " + failure, failure));
        } else {
            var _ = dispatcher.stray(
                    failure instanceof PassingFault fault
                            ? fault.explain("A thread inside a @Knot function", Body.ATTEMPTS)
                            : "A thread inside a @Knot function met " + failure);
        }
        Scope scope = Scope.current();
        if (scope != null && scope.kind() == Scope.Kind.INITIALIZER) {
            // Its class would keep whatever it does in place of what failed.
            if (failure instanceof PassingFault) {
                program.spoil();
                return;
            }
            var _ = Scope.refuse(
                    failure instanceof KnotworkException
                            ? String.valueOf(failure.getMessage())
                            : scope.label() + " met " + failure);
        }
    }

    @Override
    public boolean mustStop() {
        UserStrand strand = UserStrand.current();
        return strand != null && Stopped.isDueAtWait(strand);
    }

    @Override
    public void stop() {
        CallDispatcher.strand().stopIfAheadOfFork();
        throw Stopped.in(CallDispatcher.strand());
    }

    @Override
    public @Nullable Traversals traversals() {
        BodyScope body = BodyScope.running();
        return body == null || body.encoding ? null : body.traversals();
    }

    @Override
    public @Nullable CallInputs inputs() {
        UserStrand strand = UserStrand.current();
        return strand == null ? null : strand.frame.inputs();
    }

    @Override
    public long run() {
        UserStrand strand = UserStrand.current();
        return strand == null ? 0 : strand.frame.runId();
    }

    @Override
    public long ownerOfCopy() {
        RunLane owner = program.name.owner();
        return owner == null ? 0 : owner.record.run;
    }

    @Override
    public void restingOnMoreLibraries() {
        LibraryWitness.tell(dispatcher.machine().footnotes);
    }

    @Override
    public void spoilCopy() {
        program.spoil();
    }

    @Override
    public boolean isAhead() {
        UserStrand strand = UserStrand.current();
        return strand != null
                && strand.frame.isAhead()
                && strand.initializers == 0
                && (strand.function == null || !strand.function.mayRunAhead());
    }

    @Override
    public @Nullable String routineName() {
        Routine routine = dispatcher.running();
        return routine == null ? null : routine.name();
    }

    @Override
    public boolean isDraft() {
        Routine routine = dispatcher.running();
        return routine != null && routine.step() == Step.DRAFT;
    }

    @Override
    public boolean hasUsedCache() {
        UserStrand strand = UserStrand.current();
        return strand != null && strand.frame.usesCaches;
    }

    @Override
    public boolean acceptsFirstAnswer() {
        Routine routine = dispatcher.running();
        return routine != null && routine.acceptsFirstAnswer();
    }
}
