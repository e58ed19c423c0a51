package dev.knotwork.code.inputs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Stamped;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The JVM's message for a null names a local variable, which no identity covers. So a result that may hold such a message
 * is saved with a note of its function's variables' names, which include its callees'.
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

    /** A call has been given a result that has such a note. */
    public static void inherit(CallInputs caller) {
        caller.mayNameVariable = true;
    }

    /** A call is about to fill a cache, where it may leave a message that it has read. */
    public void fillingCache(CallInputs inputs) {
        if (inputs.mayNameVariable) {
            isKept = true;
        }
    }

    /** An ordinary outcome, with the note if it needs one. */
    public byte[] noted(byte[] outcome, @Nullable CallInputs inputs, Supplier<String> names) {
        return isKept || (inputs != null && inputs.mayNameVariable)
                ? Stamped.withAssumptions(outcome, noteOf(names.get()))
                : outcome;
    }

    /** Returns null unless a result may hold another build's message, and then the key to ask for. */
    public static @Nullable Key keyInstead(Key key, byte[] note, String names) {
        byte[] own = noteOf(names);
        return Arrays.equals(note, own) ? null : Key.ofCall(key, own);
    }

    /** Its first byte tells it from the note of an outcome's origins. */
    private static byte[] noteOf(String names) {
        return ("names " + names).getBytes(UTF_8);
    }
}
