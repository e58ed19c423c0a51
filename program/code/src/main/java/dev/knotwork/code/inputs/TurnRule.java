package dev.knotwork.code.inputs;

import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.call.OutOfTurn;

/**
 * What a call may not do ahead of its turn: read the outside for a new first answer, and change a file where its callers
 * could not foresee that. It is ended with {@link OutOfTurn} just before.
 */
public final class TurnRule {
    private TurnRule() {}

    /** Native code and a database's driver can read the outside with no report. */
    public static void beforeUnseenCode() {
        Machine machine = Machine.of(Thread.currentThread().getContextClassLoader());
        if (machine != null && machine.call.acceptsFirstAnswer()) {
            requireTurn(machine);
        }
    }

    /** Callers keep their own uses of files in order with the calls of {@link FileUsers}, so those may go on. */
    static void beforeChangingFile(Asker asker) {
        RunningCall call = asker.machine().call;
        if (!asker.own() && !asker.inInitializer() && call.isAhead() && !call.handlesFiles()) {
            requireTurn(asker.machine());
        }
    }

    /** An initializer cannot be stopped, since that would leave its class unusable. */
    static void requireTurn(Machine machine) {
        Scope scope = Scope.current();
        if (machine.call.isAhead() && (scope == null || scope.kind() != Scope.Kind.INITIALIZER)) {
            OutOfTurn stop = new OutOfTurn();
            machine.call.mishap(stop);
            throw stop;
        }
    }
}
