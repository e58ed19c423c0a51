package dev.knotwork.code.branch;

import dev.knotwork.Ref;
import dev.knotwork.code.classfile.Scalars;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Recognizes objects through which nothing can be changed. In doubt it says no. */
final class Immutables {
    private static final int MOST_DEPTH = 16;

    private Immutables() {}

    static boolean contains(@Nullable Object value) {
        return contains(value, MOST_DEPTH);
    }

    private static boolean contains(@Nullable Object value, int depth) {
        // An enum's fields and a Ref's content count as static state, which has checks of its own.
        if (value == null || Scalars.contains(value.getClass()) || value instanceof Enum || value instanceof Ref) {
            return true;
        }
        Class<?> type = value.getClass();
        if (depth == 0) {
            return false;
        }
        if (type.getName().startsWith("java.util.ImmutableCollections$")) {
            return value instanceof Map<?, ?> map
                    ? all(map.keySet(), depth) && all(map.values(), depth)
                    : value instanceof Collection<?> elements && all(elements, depth);
        }
        return (type.isRecord() || type.isHidden()) && allFields(value, depth);
    }

    private static boolean all(Collection<?> values, int depth) {
        return values.stream().allMatch(value -> contains(value, depth - 1));
    }

    /** A lambda keeps what it captured in final fields, as a record does. */
    private static boolean allFields(Object holder, int depth) {
        try {
            for (Field field : holder.getClass().getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())
                        && !(field.trySetAccessible() && contains(field.get(holder), depth - 1))) {
                    return false;
                }
            }
            return true;
        } catch (IllegalAccessException _) {
            return false;
        }
    }
}
