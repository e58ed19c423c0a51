package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.Refusal;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.guard.runtime.StaticState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run of a body under the guard. A refusal fails the call even if the body catches it, so nothing is saved. */
final class BodyScope extends Scope {
    private final Function function;
    private final StaticState program;
    private final @Nullable Refusal strayBefore;

    /** Whether it is to go through hash tables of enums backwards, for an {@link OrderCheck}. */
    boolean backwards;

    /** Whether it has used a parallel stream, whose other threads would not go backwards with it. */
    boolean parallel;

    /** Whether Knotwork is encoding a call's arguments, which goes through their tables too. */
    boolean encoding;

    private @Nullable Class<?> ordering;

    BodyScope(Function function) {
        super(Kind.FUNCTION, function.label());
        this.function = function;
        program = ((GuardedLoader) Objects.requireNonNull(function.dispatcher.loader)).staticState();
        strayBefore = program.lastStray();
    }

    /** The body whose own code, or whose lambda, this thread is running. */
    static @Nullable BodyScope running() {
        Scope scope = current();
        while (scope != null && scope.kind() == Kind.TRIAL) {
            scope = scope.outer();
        }
        return scope instanceof BodyScope body ? body : null;
    }

    /** Notes that it goes through a hash table in an order that an enum decides, and returns whether to reverse that. */
    boolean traversing(Class<?> type) {
        if (!encoding) {
            ordering = type;
        }
        return backwards && !encoding;
    }

    /** The enum for which it needs an {@link OrderCheck}, if any. */
    @Nullable
    Class<?> orderingEnum() {
        return parallel ? null : ordering;
    }

    /** Some thread that this program started was refused meanwhile. It may be another body's, so this one should run again. */
    boolean isSuspect() {
        return refusal() == null && program.lastStray() != strayBefore;
    }

    /** What the call ends in, given what its code threw. */
    @Nullable
    Throwable verdict(UserStrand strand, @Nullable Throwable thrown, byte[] arguments) {
        Refusal refusal = isSuspect() ? program.lastStray() : refusal();
        if (refusal == null) {
            refusal = program.refusalBehind(thrown);
        }
        if (refusal == null) {
            return thrown;
        }
        String more = refusal.isLibrarys() ? function.dispatcher.program.survey(function.routine, arguments) : "";
        return strand.inherited(new KnotworkException(refusal.getMessage() + more));
    }
}
