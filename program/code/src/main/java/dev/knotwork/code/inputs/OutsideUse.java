package dev.knotwork.code.inputs;

import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.Inputs;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.guard.runtime.TaskOwners;
import org.jspecify.annotations.Nullable;

/**
 * Records which attempts use a file, a socket, a process or foreign code, as first answers and listed classes may. In any other, an I/O error or a
 * failed assertion comes from the arguments and the code, and so is an outcome like any exception.
 *
 * <p>What loggers and class initializers do is left out, and so is reading the program's and the JDK's own files. Which
 * call comes to those first is chance.
 */
public final class OutsideUse {
    private final RunningCall call;

    /** Stands for the latest use by a thread that is no call's own. Nothing says for which call that works. */
    private volatile Object lastByHelper = new Object();

    OutsideUse(RunningCall call) {
        this.call = call;
    }

    /** The program's code is about to use the outside in a way that the JDK does not see. Only a worker takes notice. */
    public static void report() {
        var _ = Inputs.report(Source.OUTSIDE.ordinal(), null, null);
    }

    /** False if a look at the stack is needless, as on the threads that serve a worker's own sockets. */
    static boolean mayBeNews(@Nullable Machine likely) {
        Scope scope = Scope.current();
        if (scope == null && TaskOwners.current() == null) {
            return Machine.of(Thread.currentThread().getContextClassLoader()) != null;
        }
        CallInputs inputs = likely == null ? null : likely.call.inputs();
        return !isLeftOut(scope) && (inputs == null || !inputs.hasUsedOutside);
    }

    private static boolean isLeftOut(@Nullable Scope scope) {
        return scope != null && (scope.kind() == Scope.Kind.INITIALIZER || scope.kind() == Scope.Kind.RUNTIME);
    }

    void note(Asker asker) {
        if (!asker.inLogger() && !asker.inInitializer() && !isLeftOut(Scope.current())) {
            CallInputs inputs = call.inputs();
            if (inputs == null) {
                lastByHelper = new Object();
            } else {
                inputs.hasUsedOutside = true;
            }
        }
    }

    /** An object that is replaced whenever a thread that a function has given work uses the outside. */
    public Object lastByHelper() {
        return lastByHelper;
    }

    /**
     * Whether an attempt's exception cannot owe anything to the outside, its helper threads aside. A failed read of the
     * program's own files is not recorded, so its exception is told by where it was raised.
     */
    public static boolean hasNoPartIn(Throwable thrown, @Nullable CallInputs inputs) {
        return (inputs == null || !inputs.hasUsedOutside) && PassingFaults.in(thrown) == null;
    }
}
