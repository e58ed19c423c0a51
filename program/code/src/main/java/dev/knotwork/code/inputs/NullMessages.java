package dev.knotwork.code.inputs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.code.inputs.Assumptions.Assumption;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.Key;
import org.jspecify.annotations.Nullable;

/**
 * The JVM's message for a null names a local variable, which no identity covers. So a result that may hold such a message
 * has its program's class files among its {@link Assumptions}.
 */
public final class NullMessages {
    private final RunningCall call;
    private final Assumptions ofProgram;
    private final Question build;

    NullMessages(RunningCall call, Assumptions ofProgram, Key classFiles) {
        this.call = call;
        this.ofProgram = ofProgram;
        this.build = new Question(Question.Kind.NAMES_VARIABLE, classFiles.toString());
    }

    void reading(@Nullable Object thrown) {
        if (thrown instanceof NullPointerException own
                && own.getClass() == NullPointerException.class
                && String.valueOf(own.getMessage()).contains(" because \"")) {
            CallInputs inputs = Scope.initializing() == null ? call.inputs() : null;
            (inputs == null ? ofProgram : inputs.assumptions).add(new Assumption(build, "", false, false), 0);
        }
    }

    /** Returns null unless a result may hold another build's message, and then the key to ask for. */
    public @Nullable Key keyInstead(Key key, byte[] assumptions) {
        return Assumptions.decode(assumptions).stream()
                        .map(Assumption::question)
                        .anyMatch(question -> question.kind() == build.kind() && !question.equals(build))
                ? Key.ofCall(key, build.subject().getBytes(UTF_8))
                : null;
    }
}
