package dev.knotwork.code.inputs;

import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.call.OutOfTurn;

/** A first answer may not read the outside ahead of its turn. It is ended with {@link OutOfTurn} just before. */
public final class TurnRule {
    private TurnRule() {}

    /** Native code and a database's driver can read the outside with no report. */
    public static void beforeUnseenCode() {
        Machine machine = Machine.of(Thread.currentThread().getContextClassLoader());
        if (machine != null && machine.call.acceptsFirstAnswer()) {
            requireTurn(machine);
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
