package dev.knotwork.code.inputs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.code.inputs.Assumptions.Assumption;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The JVM's message for a null names a local variable, which no identity covers. So a result that may hold such a message
 * has a digest of its function's variables' names among its {@link Assumptions}.
 */
public final class NullMessages {
    private final RunningCall call;
    private final Assumptions ofProgram;

    NullMessages(RunningCall call, Assumptions ofProgram) {
        this.call = call;
        this.ofProgram = ofProgram;
    }

    void reading(@Nullable Object thrown) {
        if (thrown instanceof NullPointerException own
                && own.getClass() == NullPointerException.class
                && String.valueOf(own.getMessage()).contains(" because \"")) {
            CallInputs inputs = Scope.initializing() == null ? call.inputs() : null;
            (inputs == null ? ofProgram : inputs.assumptions).add(naming(""), 0);
        }
    }

    private static Assumption naming(String names) {
        return new Assumption(new Question(Question.Kind.NAMES_VARIABLE, names), "", false, false);
    }

    private static boolean isAboutNames(Assumption assumption) {
        return assumption.question().kind() == Question.Kind.NAMES_VARIABLE;
    }

    /**
     * Puts a function's own names in the place of its callees', which they include.
     *
     * @param names none if the result must outlast a rename, as a random one does
     */
    public static byte @Nullable [] withNames(byte @Nullable [] assumptions, Supplier<Optional<String>> names) {
        if (assumptions == null) {
            return null;
        }
        List<Assumption> all = new ArrayList<>(Assumptions.decode(assumptions));
        if (!all.removeIf(NullMessages::isAboutNames)) {
            return assumptions;
        }
        names.get().map(NullMessages::naming).ifPresent(all::add);
        return all.isEmpty() ? null : Assumptions.encode(all);
    }

    /** Returns null unless a result may hold another build's message, and then the key to ask for. */
    public static @Nullable Key keyInstead(Key key, byte[] assumptions, String names) {
        return Assumptions.decode(assumptions).stream()
                        .anyMatch(each -> isAboutNames(each) && !each.equals(naming(names)))
                ? Key.ofCall(key, names.getBytes(UTF_8))
                : null;
    }
}
