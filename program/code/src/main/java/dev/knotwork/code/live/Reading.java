package dev.knotwork.code.live;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.values.form.RawObjects;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TimeZone;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one field or container held at one time. The JDK's objects are read through their methods, which do not show the
 * hash codes and views that they cache.
 */
final class Reading {
    private static final Pattern TOLD_BY_TEXT = Pattern.compile(
            "java\\.(lang\\.StringBu\\w+|util\\.(StringJoiner|\\w+SummaryStatistics|concurrent\\.atomic\\.\\w+))");

    /** The static field, or the enum's field, that leads to it. */
    final Symbol root;

    /** The last of the authors' fields on the way. */
    final Symbol via;

    final Object owner;

    /** Null for the content of a container. */
    final @Nullable Field field;

    private final @Nullable Object then;

    Reading(Symbol root, Symbol via, Object owner, @Nullable Field field) {
        this.root = root;
        this.via = via;
        this.owner = owner;
        this.field = field;
        if (field != null) {
            field.setAccessible(true);
        }
        Object now = now();
        this.then = field == null && owner.getClass().isArray() ? copyOf(owner) : now;
    }

    /** An array of what a container holds, or a value that stands for its state; null if it is none that can be read. */
    @SuppressWarnings("JavaUtilDate")
    static @Nullable Object contentOf(Object object) {
        Class<?> type = object.getClass();
        if (type.isArray()) {
            return object;
        }
        if (Fields.isWrapper(object)) {
            // Its methods may wait for a lock, run the program's code, or list a billion copies.
            return Fields.of(object).stream()
                    .filter(field -> Fields.isFinal(field) && !field.getType().isPrimitive())
                    .map(field -> RawObjects.get(field, object))
                    .toArray();
        }
        while (Fields.isBundled(type)) {
            type = type.getSuperclass();
        }
        if (type == Object.class
                || Modifier.isAbstract(type.getModifiers())
                || Fields.overridesReading(object.getClass())) {
            return null; // Its methods are the program's own.
        }
        return switch (object) {
            case WeakHashMap<?, ?> _ -> null;
            case Collection<?> collection -> collection.toArray();
            case Map<?, ?> map -> entriesOf(map);
            case Map.Entry<?, ?> entry -> new Object[] {entry.getKey(), entry.getValue()};
            case Optional<?> optional -> optional.stream().toArray();
            case AtomicReference<?> reference -> new Object[] {reference.get()};
            case Buffer buffer -> buffer.hasArray() ? new Object[] {buffer.array()} : null;
            case BitSet bits -> bits.clone();
            case Date date -> date.clone();
            case Calendar calendar -> calendar.clone();
            case TimeZone zone -> zone.clone();
            case String _ -> null;
            default -> TOLD_BY_TEXT.matcher(type.getName()).matches() ? object.toString() : null;
        };
    }

    private static Object[] entriesOf(Map<?, ?> map) {
        Object[] parts = new Object[2 * map.size()];
        int at = 0;
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            parts[at++] = entry.getKey();
            parts[at++] = entry.getValue();
        }
        return parts;
    }

    private static Object copyOf(Object array) {
        int length = Array.getLength(array);
        Object copy = Array.newInstance(array.getClass().componentType(), length);
        System.arraycopy(array, 0, copy, 0, length);
        return copy;
    }

    private @Nullable Object now() {
        try {
            return field == null ? contentOf(owner) : field.get(owner);
        } catch (IllegalAccessException e) {
            throw new AssertionError(e);
        }
    }

    /** Roughly what it costs to look again. */
    int size() {
        return field == null && then != null && then.getClass().isArray() ? 1 + Array.getLength(then) : 1;
    }

    boolean hasChanged() {
        Object now;
        try {
            now = now();
        } catch (RuntimeException _) {
            return true; // Another thread is changing it.
        } catch (LinkageError | InternalError _) {
            return false; // Its class's initializer failed, so nothing can read it.
        }
        if (field != null) {
            return !isSame(then, now);
        }
        if (!(then instanceof Object[] before && now instanceof Object[] after)) {
            return !Objects.deepEquals(then, now);
        }
        boolean same = before.length == after.length;
        for (int i = 0; same && i < before.length; i++) {
            same = isSame(before[i], after[i]);
        }
        return !same;
    }

    /** Another object will do only if it is an equal value, since the readings of its parts are not of this one's. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(@Nullable Object before, @Nullable Object after) {
        return before == after || (before != null && Fields.isValue(before) && before.equals(after));
    }
}
