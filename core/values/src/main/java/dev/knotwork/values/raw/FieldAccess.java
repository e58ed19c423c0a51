package dev.knotwork.values.raw;

import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/**
 * Reaches instance fields by their offsets, and checks nothing.
 *
 * <p>Reflection generates a class for each field that it reads or writes often, and each of those starts in the
 * interpreter. A library's values have hundreds of fields, so that would be most of the cost of a JVM's first values.
 */
public interface FieldAccess {
    long offsetOf(Field field);

    /** A primitive is boxed. */
    @Nullable
    Object get(Object owner, long offset, Class<?> type);

    void set(Object owner, long offset, Class<?> type, @Nullable Object value);

    /** An object whose fields are all null or zero. Its class is initialized first. */
    Object allocate(Class<?> type);
}
