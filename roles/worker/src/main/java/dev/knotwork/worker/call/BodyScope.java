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
    private final StaticState program;
    private final @Nullable Refusal strayBefore;

    BodyScope(Function function) {
        super(Kind.FUNCTION, function.label());
        program = ((GuardedLoader) Objects.requireNonNull(function.dispatcher.loader)).staticState();
        strayBefore = program.lastStray();
    }

    /** Some thread that this program started was refused meanwhile. It may be another body's, so this one should run again. */
    boolean isSuspect() {
        return refusal() == null && program.lastStray() != strayBefore;
    }

    /** What the call ends in, given what its code threw. */
    @Nullable
    Throwable verdict(UserStrand strand, @Nullable Throwable thrown) {
        Refusal refusal = isSuspect() ? program.lastStray() : refusal();
        return refusal == null ? thrown : strand.inherited(new KnotworkException(String.valueOf(refusal.getMessage())));
    }
}
