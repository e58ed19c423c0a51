package dev.knotwork.driver;

import dev.knotwork.Contained;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.load.Edition;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.OutOfTurn;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.SideWalks;
import dev.knotwork.values.show.Preview;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A call that a past run made, at any depth. */
public final class PastCall {
    /** Stands for the result of a call that threw, or that has none to show. */
    public record Thrown(String text) {
        static final Thrown GONE =
                new Thrown("It needs a first answer that is no longer saved, or that `forget` may have freed.");

        public boolean isGone() {
            return equals(GONE);
        }
    }

    /**
     * What its body does on this machine.
     *
     * @param result it means nothing if the body was left early
     */
    public record Body(List<PastCall> children, @Nullable Object result) {}

    private final PastProgram program;
    private final @Nullable PastCall parent;
    private final long number;
    private final LocalCall call;
    private byte[] outcome;

    /** @param outcome empty if the cluster must be asked */
    PastCall(PastProgram program, @Nullable PastCall parent, long number, LocalCall call, byte[] outcome) {
        this.program = program;
        this.parent = parent;
        this.number = number;
        this.call = call;
        this.outcome = outcome;
    }

    /** Its top-level call's number, and that of each child on the way down. */
    public List<Long> path() {
        return Stream.concat(parent == null ? Stream.empty() : parent.path().stream(), Stream.of(number))
                .toList();
    }

    public Routine function() {
        return call.function();
    }

    public Edition edition() {
        return program.edition();
    }

    public List<String> argumentNames() {
        return program.argumentNames(call.function());
    }

    public byte[] encodedArguments() {
        return call.encoded();
    }

    /** A fresh copy. */
    public List<@Nullable Object> arguments() {
        return program.<List<@Nullable Object>>inside(() -> Arrays.<@Nullable Object>asList(call.arguments()));
    }

    public byte[] outcome() {
        if (outcome.length == 0) {
            outcome = program.inside(() -> call.function().isKnot()
                    ? program.dispatcher.outcomeOf(call)
                    : encode(program.dispatcher.of(call, Long.MAX_VALUE)));
        }
        return outcome;
    }

    private byte[] encode(SavedChildren.Body body) {
        Signature signature = call.function().signature();
        return body.thrown() == null
                ? signature.encodeResult(body.result())
                : signature.encodeThrown(body.thrown(), call.inShort());
    }

    /** A fresh copy of its result, or a {@link Thrown}. */
    public @Nullable Object result() {
        byte[] bytes = outcome();
        if (OutOfTurn.is(bytes)) {
            return Thrown.GONE;
        }
        return program.<@Nullable Object>inside(() -> {
            Signature signature = call.function().signature();
            Arguments passed = Outcomes.needsArguments(bytes) ? signature.pass(call.arguments()) : null;
            try {
                return unwrapped(signature.decodeOutcome(bytes, passed));
            } catch (Throwable thrown) {
                return new Thrown(thrown.toString());
            }
        });
    }

    /** A call of {@code contain} is shown as that of its function. */
    private @Nullable Object unwrapped(@Nullable Object result) {
        if (function().step() != Step.CONTAINING || !(result instanceof Contained<?> contained)) {
            return result;
        }
        return contained.failed() ? new Thrown("contained " + contained.reason()) : contained.value();
    }

    /** Why its body must not run here, if it must not. */
    public Optional<String> objectionToRunning() {
        boolean isContained = function().step() == Step.CONTAINING;
        if ((isContained ? function().at(Step.ONLY) : function()).acceptsFirstAnswer()) {
            return Optional.of("accepts its first answer");
        }
        return isContained && Outcomes.isThrown(outcome())
                ? Optional.of("ended in a contained failure")
                : Optional.empty();
    }

    /** Runs its body here, until that ends or has made so many calls. */
    public Body run(long most) {
        SavedChildren.Body body = program.inside(() -> program.dispatcher.of(call, most));
        List<PastCall> children = new ArrayList<>();
        for (SavedChildren.Child child : body.children()) {
            children.add(new PastCall(
                    program,
                    this,
                    children.size(),
                    new LocalCall(program.program.routine(child.routine()), child.arguments()),
                    child.outcome()));
        }
        return new Body(
                children,
                body.thrown() == null
                        ? unwrapped(body.result())
                        : new Thrown(body.thrown().toString()));
    }

    /** The call whose body made it, or null for a top-level one. */
    public @Nullable PastCall parent() {
        return parent;
    }

    /** A digest of one of its values, or null if that has none. */
    public @Nullable Key digestOf(@Nullable Object value) {
        return value instanceof Thrown
                ? null
                : program.<@Nullable Key>inside(() -> SideWalks.tryDigestOfChanges(program.program.values(), value));
    }

    /** Short text for one of its values. */
    public String preview(@Nullable Object value) {
        return value instanceof Thrown thrown
                ? thrown.text()
                : program.inside(() -> Preview.of(new Object[] {value}, program.program.values()));
    }

    /** Each is JSON, or else the reason why it has none, in angle brackets. */
    public List<String> argumentsAsJson() {
        return program.inside(() -> new CallJson(program.json(), call).arguments());
    }

    /** @param isWhole whether it is all of its result, and so has the declared type */
    public String asJson(@Nullable Object value, boolean isWhole) {
        return program.inside(() -> program.json().show(value, typeOf(value, isWhole)));
    }

    /** As {@link #argumentsAsJson}, with the marks that Python needs. */
    public List<String> argumentsAsExactJson() {
        return program.inside(() -> new CallJson(program.json(), call).arguments(program.json()::showExactly));
    }

    /** As {@link #asJson}, with the marks that Python needs. */
    public String asExactJson(@Nullable Object value, boolean isWhole) {
        return program.inside(() -> program.json().showExactly(value, typeOf(value, isWhole)));
    }

    private Type typeOf(@Nullable Object value, boolean isWhole) {
        return isWhole
                ? new CallJson(program.json(), call).resultType()
                : value == null ? Object.class : value.getClass();
    }
}
