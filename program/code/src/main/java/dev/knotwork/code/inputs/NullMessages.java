package dev.knotwork.code.inputs;

import dev.knotwork.guard.runtime.Scope;
import org.jspecify.annotations.Nullable;

/**
 * The JVM's message for a null names a local variable, which no identity covers. So a result that may hold such a message
 * is saved with a {@link Footnote} of its function's variables' names, which include its callees'.
 */
public final class NullMessages {
    private final RunningCall call;

    /** An initializer, a cache or another thread may hold such a message, so any later result may. */
    private volatile boolean isKept;

    NullMessages(RunningCall call) {
        this.call = call;
    }

    void reading(@Nullable Object thrown) {
        if (thrown instanceof NullPointerException own
                && own.getClass() == NullPointerException.class
                && String.valueOf(own.getMessage()).contains(" because \"")) {
            CallInputs inputs = Scope.initializing() == null ? call.inputs() : null;
            if (inputs == null) {
                isKept = true;
            } else {
                inputs.mayNameVariable = true;
            }
        }
    }

    /** A call is about to fill a cache, where it may leave a message that it has read. */
    public void fillingCache(CallInputs inputs) {
        if (inputs.mayNameVariable) {
            isKept = true;
        }
    }

    /** Whether an attempt's outcome may hold one. */
    boolean mayBeIn(@Nullable CallInputs inputs) {
        return isKept || (inputs != null && inputs.mayNameVariable);
    }
}
