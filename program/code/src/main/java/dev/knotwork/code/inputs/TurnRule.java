package dev.knotwork.code.inputs;

import dev.knotwork.KnotworkException;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.call.OutOfTurn;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What a call may not do ahead of its turn: read the outside for a new first answer, and change a file that is
 * neither a log nor temporary. It is ended with {@link OutOfTurn} just before.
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

    /** Other drafts may be reading what the callee would change, and its result may be shared, so it cannot be stopped. */
    public static void beforeCallByDraft(Machine machine, boolean calleeMayChangeFile) {
        if (calleeMayChangeFile) {
            requireTurn(machine);
        }
    }

    static void beforeAsking(Machine machine, CallInputs inputs, Question question) {
        if (!machine.call.isDraft()) {
            requireTurn(machine);
        } else if (!Files.isDirectory(FileTests.fileOf(question))) {
            inputs.hasAskedAsDraft = true;
        }
    }

    /**
     * The lines of {@link Logs} may come in any order, and any other needs its turn. So does that of a draft which has asked
     * about a file, since another draft's line may have made that.
     */
    static void beforeAppending(Asker asker, Path file) {
        RunningCall call = asker.machine().call;
        CallInputs inputs = call.inputs();
        if (inputs != null && !asker.inInitializer() && (inputs.hasAskedAsDraft || !call.mayLogEarly())) {
            requireTurn(asker.machine());
            Tenure.require(asker, false);
            noteReport(asker.machine(), inputs, FileAccess.realPath(file, true));
        }
    }

    /** A first answer that is sure to run again, once its caller has been asked, ends before its first line. */
    private static void noteReport(Machine machine, CallInputs inputs, Path real) {
        if (!inputs.isRepeating() && inputs.appends.wouldRepeat(real)) {
            KnotworkException unconfirmed = machine.call.acceptsFirstAnswer() ? machine.askCallerFirst(inputs) : null;
            if (unconfirmed != null) {
                machine.call.mishap(unconfirmed);
                throw unconfirmed;
            }
            inputs.appends.addingTo(real);
        }
    }

    /** An initializer runs again on each worker, and another thread has no turn, so neither may change a file. */
    static void beforeChangingFile(Asker asker, Path file) {
        Machine machine = asker.machine();
        boolean inInitializer = asker.inAnyInitializer();
        if (!inInitializer && machine.call.inputs() != null) {
            requireTurn(machine);
            Tenure.require(asker, true);
        } else if (!asker.isListed()) {
            throw machine.refuse(
                    asker,
                    "changes " + file + (inInitializer ? " in a class initializer" : " on another thread"),
                    "That could not be kept in plain Java's order. Change it in main or on the function's own thread,"
                            + " or use Files.createTempFile."
                            + (asker.own()
                                    ? ""
                                    : " If only the library uses that file, list " + asker.className()
                                            + " in META-INF/knotwork/caches."));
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
