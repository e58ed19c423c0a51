package dev.knotwork.code.ahead;

import dev.knotwork.Contained;
import dev.knotwork.Ref;
import dev.knotwork.values.form.Immutability;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The heap as the interpreter sees it. An object that the interpreter makes is a real one, and is written in place. A
 * write to any other, or of an unknown, is only noted here. An object is <em>spoiled</em> once code that was not
 * interpreted may have changed it, and all its fields are then unknown.
 */
final class ShadowHeap {
    private record Written(char kind, @Nullable Object value) {}

    private static final class Shadow {
        boolean isMadeHere;
        boolean isSpoiled;

        /** By offset. */
        Map<Long, Written> writes = Map.of();

        /** What may have been put in it since it was spoiled. */
        List<Object> gained = List.of();
    }

    /** The interpreter's own objects are recorded in a table, which must not fill the memory. */
    private static final int MOST_OBJECTS = 1 << 20;

    private final IdentityHashMap<Object, Shadow> shadows = new IdentityHashMap<>();

    /** Objects that reach no noted write, so that a large argument is not searched for every call. */
    private final Set<Object> untouched = identitySet();

    /** How many unknown conditions the present instruction is under. A write may then not happen. */
    int doubt;

    /** Counts the places that have become unknown. */
    int version;

    /** The arrays that it has made stay in the table until the pass ends. */
    private long arrayBytes;

    static Set<Object> identitySet() {
        return Collections.newSetFromMap(new IdentityHashMap<>());
    }

    <T> T adopt(T made) {
        if (made.getClass().isArray()) {
            arrayBytes += Shape.of(made.getClass()).offsetOf(Array.getLength(made));
            if (arrayBytes > 2 * AheadLimits.MOST_BYTES) {
                throw Halt.END;
            }
        }
        shadowOf(made).isMadeHere = true;
        return made;
    }

    boolean isFull() {
        return shadows.size() > MOST_OBJECTS || arrayBytes > AheadLimits.MOST_BYTES;
    }

    boolean isMadeHere(Object object) {
        Shadow shadow = shadows.get(object);
        return shadow != null && shadow.isMadeHere;
    }

    boolean isSpoiled(@Nullable Object object) {
        Shadow shadow = object == null ? null : shadows.get(object);
        return shadow != null && shadow.isSpoiled;
    }

    private Shadow shadowOf(Object object) {
        return shadows.computeIfAbsent(object, _ -> new Shadow());
    }

    @Nullable
    Object read(Object base, long offset, char kind) {
        Shadow shadow = shadows.get(base);
        if (shadow != null && shadow.isSpoiled) {
            return Unknown.outOf(base, kind);
        }
        Written written = shadow == null || shadow.writes.isEmpty() ? null : shadow.writes.get(offset);
        return written != null ? written.value : JvmInternals.read(base, offset, kind);
    }

    void write(Object base, long offset, char kind, @Nullable Object given) {
        Shadow shadow = shadowOf(base);
        Object value = kind != 'L' && given instanceof Long bits ? narrow(bits, kind) : given;
        if (shadow.isSpoiled) {
            gain(shadow, kind == 'L' ? value : null);
            return;
        }
        if (doubt > 0) {
            Object old = read(base, offset, kind);
            value = Unknown.either(old, value);
            version += value instanceof Unknown && !(old instanceof Unknown) ? 1 : 0;
        }
        touch(base);
        if (shadow.isMadeHere && !(value instanceof Unknown)) {
            JvmInternals.write(base, offset, kind, value);
            if (!shadow.writes.isEmpty()) {
                shadow.writes.remove(offset);
            }
        } else {
            shadow.writes = shadow.writes.isEmpty() ? new HashMap<>() : shadow.writes;
            shadow.writes.put(offset, new Written(kind, value));
        }
    }

    private static Long narrow(long bits, char kind) {
        return switch (kind) {
            case 'J', 'D' -> bits;
            case 'I', 'F' -> (long) (int) bits;
            case 'S' -> (long) (short) bits;
            case 'C' -> (long) (char) bits;
            default -> (long) (byte) bits;
        };
    }

    private void touch(Object object) {
        if (!untouched.isEmpty() && untouched.contains(object)) {
            untouched.clear();
        }
    }

    /** Forgets all of one object's fields, and notes what may have been stored in them. */
    void spoil(Object object, @Nullable Object... stored) {
        Shadow shadow = shadowOf(object);
        version += shadow.isSpoiled ? 0 : 1;
        shadow.isSpoiled = true;
        touch(object);
        for (Object value : stored) {
            gain(shadow, value == object ? null : value);
        }
    }

    private static void gain(Shadow shadow, @Nullable Object value) {
        if (value != null && !isLeaf(value) && value != Unknown.VALUE) {
            shadow.gained = shadow.gained.isEmpty() ? new ArrayList<>() : shadow.gained;
            shadow.gained.add(value);
        }
    }

    /** Whether nothing in it can be changed, or it is part of the JVM, which reaches everything. */
    static boolean isLeaf(Object object) {
        if (object instanceof Ref<?> ref) {
            return !Immutability.isUnpassed(ref);
        }
        return Natives.isScalar(object)
                || object instanceof ClassLoader
                || object instanceof Thread
                || object instanceof Module
                || (Shape.of(object.getClass()).author == Shape.Author.KNOTWORK
                        && !(object instanceof Unknown || object instanceof Closure || object instanceof Contained));
    }

    /** Visits all that an object may hold, whether or not it is spoiled. */
    void forEachHeld(Object object, Consumer<Object> visitor) {
        Consumer<@Nullable Object> present = value -> {
            if (value != null) {
                visitor.accept(value);
            }
        };
        Object holder = object instanceof Unknown unknown
                ? unknown.sources
                : object instanceof Closure closure ? closure.captured() : object;
        if (holder instanceof Ref<?> ref) {
            present.accept(ref.get());
        } else if (holder instanceof @Nullable Object[] array) {
            for (Object element : array) {
                present.accept(element);
            }
        } else {
            for (Shape.Field field : Shape.of(holder.getClass()).instanceFields()) {
                present.accept(field.kind() == 'L' ? JvmInternals.read(holder, field.offset(), 'L') : null);
            }
        }
        Shadow shadow = shadows.get(object);
        if (shadow != null) {
            shadow.gained.forEach(visitor);
            shadow.writes.values().forEach(written -> present.accept(written.kind == 'L' ? written.value : null));
        }
    }

    /** Visits what a root reaches, apart from what is in a set, and adds it to that. It enters those that pass. */
    void walk(Object root, Set<Object> seen, Predicate<Object> enter) {
        Deque<Object> open = new ArrayDeque<>();
        open.add(root);
        while (!open.isEmpty()) {
            Object object = open.removeLast();
            if (!isLeaf(object) && seen.add(object) && enter.test(object)) {
                forEachHeld(object, open::add);
            }
        }
    }

    /** A real object that holds what this one would by now: itself, a copy, or else {@link Unknown}. */
    @Nullable
    Object realize(@Nullable Object value) {
        if (value == null || untouched.contains(value) || isLeaf(value)) {
            return value;
        }
        Set<Object> reached = identitySet();
        boolean[] changed = {false};
        boolean[] unknown = {false};
        walk(value, reached, object -> {
            if (object instanceof Ref<?> ref) {
                // Passing it would freeze its content before the program has made the writes that are noted here.
                unknown[0] |= isSpoiled(ref) || realize(ref.get()) != ref.get();
                return false;
            }
            Shadow shadow = shadows.get(object);
            unknown[0] |= object instanceof Unknown || object instanceof Closure || isSpoiled(object) || lacks(shadow);
            changed[0] |= shadow != null && !shadow.writes.isEmpty();
            return !unknown[0] && !untouched.contains(object);
        });
        if (unknown[0]) {
            return Unknown.VALUE;
        }
        if (!changed[0]) {
            untouched.addAll(reached);
            return value;
        }
        return copy(value, reached);
    }

    private static boolean lacks(@Nullable Shadow shadow) {
        return shadow != null
                && !shadow.writes.isEmpty()
                && shadow.writes.values().stream().anyMatch(written -> written.value instanceof Unknown);
    }

    /** Copies the objects that have been written, and those that lead to them. Constants keep their identity. */
    private @Nullable Object copy(Object root, Set<Object> reached) {
        IdentityHashMap<Object, List<Object>> holders = new IdentityHashMap<>();
        Deque<Object> open = new ArrayDeque<>();
        for (Object object : reached) {
            if (!untouched.contains(object)) {
                forEachHeld(
                        object,
                        held -> holders.computeIfAbsent(held, _ -> new ArrayList<>())
                                .add(object));
            }
            Shadow shadow = shadows.get(object);
            if (shadow != null && !shadow.writes.isEmpty()) {
                open.add(object);
            }
        }
        IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();
        for (Object object; (object = open.poll()) != null; ) {
            if (!copies.containsKey(object)) {
                copies.put(object, blankLike(object));
                open.addAll(holders.getOrDefault(object, List.of()));
            }
        }
        copies.forEach((original, copy) -> forEachPlace(original, (offset, kind) -> {
            Object value = read(original, offset, kind);
            JvmInternals.write(
                    copy, offset, kind, kind == 'L' && value != null ? copies.getOrDefault(value, value) : value);
        }));
        return copies.get(root);
    }

    /** What {@code Object.clone} would give. */
    Object cloneOf(Object original) {
        Object copy = adopt(blankLike(original));
        forEachPlace(original, (offset, kind) -> write(copy, offset, kind, read(original, offset, kind)));
        return copy;
    }

    private static Object blankLike(Object object) {
        Class<?> type = object.getClass();
        return type.isArray()
                ? Array.newInstance(type.componentType(), Array.getLength(object))
                : JvmInternals.allocate(type);
    }

    private interface Place {
        void visit(long offset, char kind);
    }

    private static void forEachPlace(Object object, Place place) {
        Shape shape = Shape.of(object.getClass());
        for (int i = shape.type.isArray() ? Array.getLength(object) - 1 : -1; i >= 0; i--) {
            place.visit(shape.offsetOf(i), shape.elementKind);
        }
        for (Shape.Field field : shape.instanceFields()) {
            place.visit(field.offset(), field.kind());
        }
    }
}
