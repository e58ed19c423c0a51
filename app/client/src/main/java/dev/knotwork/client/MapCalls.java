package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.identity.BundleChanges;
import dev.knotwork.code.statics.FingerprintText;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.form.ValueSurvey;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes the calls of one map, and knows whether one that was made earlier would still be the same. */
@SuppressWarnings("ReferenceEquality")
final class MapCalls {
    private static final int MOST_REPEATED_BYTES = 512;

    /** All that a call depends on, but for its item. */
    record State(LambdaBody body, Captures captures) {
        boolean isSameAs(State other) {
            return this == other
                    || (FingerprintText.keepsValues(body.name(), other.body.name())
                            && BundleChanges.isSameProgram(
                                    body.code().bundle(), other.body.code().bundle())
                            && captures.isSameAs(other.captures));
        }
    }

    /**
     * How some calls are made.
     *
     * @param whole whether they carry what the lambda has captured, and do not name it
     */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Form(State state, @Nullable Object[] captured, boolean whole) {}

    private final Supplier<LambdaBody> bodies;
    private final Runnable renewSalts;
    private final Method method;
    private final Class<?> itemType;
    private State state;

    /** Whether the program's code has run since the state was taken, and whether it has at all. */
    private boolean stale;

    private boolean disturbed;
    private boolean large;
    private @Nullable Boolean mayReadResources;

    /** The latest name, with its fingerprint, under which a worker has given a result. */
    private String compared = "";

    /**
     * @param bodies gives the lambda's body in the present environment and static state
     * @param renewSalts makes those bodies honour every {@code drop} so far. It waits for the cluster, as sending may.
     */
    MapCalls(LambdaParts lambda, Supplier<LambdaBody> bodies, Runnable renewSalts) {
        method = lambda.body();
        Class<?>[] types = method.getParameterTypes();
        this.bodies = bodies;
        this.renewSalts = renewSalts;
        itemType = types[types.length - 1];
        LambdaBody body = bodies.get();
        state = new State(body, new Captures(body.code().values(), types, lambda.captured()));
    }

    /** The program's iterator or consumer is about to run. */
    void disturb() {
        stale = true;
        disturbed = true;
    }

    boolean isDisturbed() {
        return disturbed;
    }

    /** At the end of a map. If the program's code has not run, only another thread can have changed anything. */
    void requireUntouched(State before) {
        if (!disturbed) {
            stale = true;
            require(before.isSameAs(now()));
        }
    }

    /**
     * Whether an iterator of the program's must not run ahead of the calls. It may change a file that a first answer reads,
     * and that answer would stand for good.
     */
    boolean mayReadOutside() {
        return state.body.code().mayReadOutside(method);
    }

    State now() {
        if (stale) {
            LambdaBody body = bodies.get();
            Captures captures = state.captures.now();
            if (body.code() != state.body.code()
                    || !body.name().equals(state.body.name())
                    || captures != state.captures) {
                state = new State(body, captures);
            }
            stale = false;
        }
        return state;
    }

    /** The form in which the call for such an item is made now. */
    Form formFor(ValueSurvey item) {
        if (disturbed) {
            renewSalts.run(); // The program may have waited for a drop.
        }
        State now = now();
        if (large) {
            now.captures.store();
        }
        @Nullable Object[] stored = now.captures.storedBeside(item);
        return new Form(now, stored != null ? stored : now.captures.whole(), stored == null);
    }

    TopLevelCall call(Form form, @Nullable Object item) {
        TopLevelCall call = form.state.body.call(arguments(form.captured, item));
        noteSize(call.arguments());
        return call;
    }

    /** A call that carries what was captured in some state, to be made in the place of another. */
    TopLevelCall callWhole(LambdaBody body, State sentIn, @Nullable Object item) {
        return body.call(arguments(sentIn.captures.whole(), item));
    }

    /** Has a call's result hold the objects of a like item. Returns false if that item would make another call. */
    boolean passOn(TopLevelCall call, Form form, @Nullable Object item) {
        return (form.whole || form.state.captures.storedBeside(survey(item)) != null) && call.adopt(encode(form, item));
    }

    Arguments encode(Form form, @Nullable Object item) {
        Arguments encoded = form.state.body.signature().passEarly(arguments(form.captured, item));
        noteSize(encoded.bytes());
        return encoded;
    }

    private void noteSize(byte[] arguments) {
        large |= arguments.length > MOST_REPEATED_BYTES || Outcomes.isSpilled(arguments);
    }

    /**
     * Whether no worker has yet compared the fields of classes that were initialized since a call was sent, or the call may
     * have looked for a file that has since changed on the class path.
     */
    boolean isOutdated(State sentIn) {
        String name = now().body.name();
        return (!name.equals(sentIn.body.name()) && !name.equals(compared))
                || (!BundleChanges.findTheSame(
                                state.body.code().bundle(), sentIn.body.code().bundle())
                        && mayReadResources());
    }

    private boolean mayReadResources() {
        if (mayReadResources == null) {
            mayReadResources = BundleChanges.mayReadResources(state.body.code().bundle(), Symbol.of(method));
        }
        return mayReadResources;
    }

    /** A worker has given a result under the present name. */
    void noteResult() {
        compared = state.body.name();
    }

    static void require(boolean unchanged) {
        if (!unchanged) {
            throw new KnotworkException("Your process changed something during the map that its calls depend on: an"
                    + " item, what the lambda captured, a static field that it reads, or a default such as the time"
                    + " zone. Later calls were under way by then. Give each item an object of its own, with all"
                    + " that varies, or make the calls one by one.");
        }
    }

    ValueSurvey survey(@Nullable Object item) {
        return ValueSurvey.of(state.body.code().values(), item, "Cannot pass an item of a map");
    }

    private @Nullable Object[] arguments(@Nullable Object[] captured, @Nullable Object item) {
        @Nullable Object[] arguments = Arrays.copyOf(captured, captured.length + 1);
        arguments[captured.length] = itemType.isPrimitive() ? widened(item, itemType) : item;
        return arguments;
    }

    /** A method reference may take a {@code long} where the item is an {@code Integer}. Arrays convert as calls do. */
    private static Object widened(@Nullable Object item, Class<?> primitive) {
        Object cell = Array.newInstance(primitive, 1);
        Array.set(cell, 0, Objects.requireNonNull(item, "An item is null, and the function takes a primitive"));
        return Array.get(cell, 0);
    }
}
