package dev.knotwork.cli.program;

import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.Program;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.RawObjects;
import dev.knotwork.values.form.Values;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A program's values as JSON. What is written is read back as the same value, and what JSON cannot hold is an error. */
final class ValueJson {
    final ClassLoader loader;
    final ClassJson classes;
    final JodaJson joda;
    final JsonReader reader;

    /** That of a method which may return anything. */
    private final Signature encoder;

    ValueJson(Program program) {
        this(program.loader(), program.values());
    }

    /** @param loader has the program's classes and codecs */
    ValueJson(ClassLoader loader, Values values) {
        this.loader = loader;
        encoder = Signature.of(values, RawObjects.reflect(() -> Optional.class.getMethod("get")));
        classes = new ClassJson(loader);
        joda = new JodaJson(classes);
        reader = new JsonReader(classes, joda, this::same);
    }

    /** Throws a {@link JsonMismatch} if it is JSON, but not that of the type. */
    @Nullable
    Object read(String json, Type type) throws IOException {
        return reader.read(JsonText.parse(json), classes.type(type));
    }

    String write(@Nullable Object value, Type type, JsonWriter.Numbers numbers) {
        String why;
        try {
            return JsonText.print(new JsonWriter(this, numbers).write(value, classes.type(type)));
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
    String show(@Nullable Object value, Type type) {
        try {
            return write(value, type, JsonWriter.Numbers.STANDARD);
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
