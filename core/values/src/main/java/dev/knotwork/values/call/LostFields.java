package dev.knotwork.values.call;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields that exceptions arrived without, because their types are not supported. Most callers want only the class
 * and the message, so the exception is passed on, and the error comes when the program reads such a field.
 */
public final class LostFields {
    private static final Cache<Throwable, List<Field>> LOST =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private LostFields() {}

    static void add(Throwable exception, Field field) {
        LOST.asMap()
                .merge(
                        exception,
                        List.of(field),
                        (some, more) ->
                                Stream.concat(some.stream(), more.stream()).toList());
    }

    /** The error for reading a field of this name, or null if it is not lost. */
    public static @Nullable KnotworkException refusalOf(Throwable exception, String name) {
        for (Field field : Objects.requireNonNullElse(LOST.getIfPresent(exception), List.<Field>of())) {
            if (field.getName().equals(name) && RawObjects.get(field, exception) == null) {
                return new KnotworkException(
                        "The field " + name + " of a " + exception.getClass().getName()
                                + " was read, but it did not leave the @Knot function that threw it, because its value is of"
                                + " an unsupported type. Use a supported type, or register a codec.");
            }
        }
        return null;
    }
}
