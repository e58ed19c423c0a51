package dev.knotwork.json;

import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.bundle.Salts;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.load.Comparisons;
import dev.knotwork.code.load.Comparisons.Evidence;
import dev.knotwork.code.load.Program;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.raw.RawObjects;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A program's values as JSON. What is written is read back as the same value, and what JSON cannot hold is an error. */
public final class ValueJson {
    public final ClassLoader loader;
    final Values values;
    final ClassJson classes;
    final JodaJson joda;
    final JsonReader reader;
    final Predicate<Method> reachesFirstAnswer;
    final Predicate<Method> mayMissRekeyedAnswers;
    final BooleanSupplier hasFirstAnswers;

    /** Whether a function may tell an object of a class from its copy, and whether any may. */
    final BiPredicate<Method, Class<?>> mayCompare;

    final Predicate<Class<?>> mayBeCompared;

    /** The same two, with all that a large library or a passing write could show. */
    final BiPredicate<Method, Class<?>> mayNotice;

    final Predicate<Class<?>> mayBeNoticed;

    /** That of a method which may return anything. */
    private final Signature encoder;

    public ValueJson(Program program) {
        this(program, () -> Salts.NONE);
    }

    /** For arguments of calls that a cluster will make. */
    public ValueJson(Program program, Supplier<Salts> cluster) {
        this(program.loader(), program.values(), program, cluster);
    }

    ValueJson(ClassLoader loader, Values values, @Nullable Program program) {
        this(loader, values, program, () -> Salts.NONE);
    }

    /**
     * @param loader has the program's classes and codecs
     * @param program null if there are no functions
     */
    private ValueJson(ClassLoader loader, Values values, @Nullable Program program, Supplier<Salts> salts) {
        Comparisons comparisons = program == null ? null : new Comparisons(program);
        reachesFirstAnswer = function ->
                program != null && program.routine(Routine.nameOf(function)).mayReadOutside();
        mayMissRekeyedAnswers = function -> salts.get().mayMissRekeyedAnswers(Symbol.parse(Routine.nameOf(function)));
        hasFirstAnswers = () -> program != null && program.readsOutside();
        mayCompare = (function, type) -> comparisons != null && comparisons.in(function, type, Evidence.LIKELY);
        mayBeCompared = type -> comparisons != null && comparisons.inAny(type, Evidence.LIKELY);
        mayNotice = (function, type) -> comparisons != null && comparisons.in(function, type, Evidence.POSSIBLE);
        mayBeNoticed = type -> comparisons != null && comparisons.inAny(type, Evidence.POSSIBLE);
        this.loader = loader;
        this.values = values;
        encoder = Signature.of(values, RawObjects.reflect(() -> Optional.class.getMethod("get")));
        classes = new ClassJson(loader);
        joda = new JodaJson(classes);
        reader = new JsonReader(this);
    }

    /** Throws a {@link JsonMismatch} if it is JSON, but not that of the type. */
    @Nullable
    Object read(String json, Type type) throws IOException {
        Object tree = JsonText.parse(json);
        ArgumentReading reading =
                ArgumentReading.isUnderWay() ? ArgumentReading.current() : new ArgumentReading(this, null, false);
        Supplier<@Nullable Object> argument =
                () -> reading.argument(tree, bare -> reader.read(bare, classes.type(type)));
        return reading.<@Nullable Object>during(argument);
    }

    String write(@Nullable Object value, Type type, JsonWriter.Numbers numbers) {
        return write(value, type, numbers, new ArgumentReading(this, null, false));
    }

    /** @param arguments gives further members for their objects */
    String write(@Nullable Object value, Type type, JsonWriter.Numbers numbers, ArgumentReading arguments) {
        JsonWriter writer = new JsonWriter(this, numbers, arguments::wraps);
        if (arguments.hasLabels()) {
            writer.shared.markShapes();
        }
        return print(writer, value, type, arguments);
    }

    private String print(JsonWriter writer, @Nullable Object value, Type type, ArgumentReading arguments) {
        String why;
        try {
            Object tree = writer.write(value, classes.type(type));
            arguments.markDoubts(writer.shared::holds);
            return writer.shared.print(tree, arguments::marksOf);
        } catch (JsonMismatch e) {
            why = e.explain();
        } catch (StackOverflowError | StreamConstraintsException _) {
            why = "it is nested too deeply";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        throw new KnotworkException("JSON cannot hold this value: " + why + ".");
    }

    /** A value for people: its JSON, or the reason why it has none. */
    public String show(@Nullable Object value, Type type) {
        return show(value, type, _ -> false);
    }

    /** As {@link #show}, but with the marks by which Python tells numbers and shapes apart. */
    public String showExactly(@Nullable Object value, Type type) {
        JsonWriter writer = new JsonWriter(this, JsonWriter.Numbers.MARKED_DECIMALS);
        writer.shared.markShapes();
        return show(writer, value, type);
    }

    /** @param isUnnamed picks the objects that get no id although they occur twice */
    String show(@Nullable Object value, Type type, Predicate<Object> isUnnamed) {
        JsonWriter writer = new JsonWriter(this, JsonWriter.Numbers.STANDARD);
        writer.shared.leaveUnnamed(isUnnamed);
        return show(writer, value, type);
    }

    private String show(JsonWriter writer, @Nullable Object value, Type type) {
        try {
            return print(writer, value, type, new ArgumentReading(this, null, false));
        } catch (KnotworkException e) {
            return "<" + e.getMessage() + ">";
        }
    }

    /** Whether the cluster would take the two for one value. */
    @SuppressWarnings("ReferenceEquality")
    boolean same(@Nullable Object one, @Nullable Object other) {
        try {
            return one == other || Arrays.equals(encoder.encodeResult(one), encoder.encodeResult(other));
        } catch (KnotworkException _) {
            return false;
        }
    }
}
