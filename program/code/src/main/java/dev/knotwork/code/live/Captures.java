package dev.knotwork.code.live;

import dev.knotwork.code.library.Classes;
import dev.knotwork.values.form.RawObjects;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.nio.Buffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Answers questions about the objects that a lambda captured, which their types leave open. */
public final class Captures {
    /** A search takes the nearest objects first, and so many of one array's elements at most. */
    private static final int MOST_OBJECTS = 512;

    private static final int MOST_ELEMENTS = 64;

    private static final Field ACCESS_ORDER = RawObjects.field(LinkedHashMap.class, "accessOrder");

    private Captures() {}

    /** Whether the authors call the one constructor that can give a map that order. */
    public static boolean mayBeInAccessOrder(Classes classes) {
        for (String type : classes.authored()) {
            for (PoolEntry entry : Objects.requireNonNull(classes.model(type)).constantPool()) {
                if (entry instanceof MethodRefEntry method
                        && method.owner().name().equalsString("java/util/LinkedHashMap")
                        && method.type().equalsString("(IFZ)V")) {
                    return true;
                }
            }
        }
        return false;
    }

    public static boolean leadTo(Object lambda, Object object) {
        return near(Stream.of(lambda)).contains(object);
    }

    /** Whether they lead to a map that {@code get} changes. */
    public static boolean leadToAccessOrder(Object... objects) {
        return near(Arrays.stream(objects)).stream()
                .anyMatch(each ->
                        each instanceof LinkedHashMap && Objects.equals(RawObjects.get(ACCESS_ORDER, each), true));
    }

    /**
     * Whether what a lambda changes can also be reached in another way, which its bytecode takes for another object.
     *
     * @param changed a bit for each variable through which it makes changes, in the order of capture, and the sign for its
     *     items
     */
    public static boolean overlap(Object lambda, Collection<?> items, long changed) {
        return (changed < 0 && itemsOverlap(lambda, items)) || (changed << 1 != 0 && variablesOverlap(lambda, changed));
    }

    private static boolean itemsOverlap(Object lambda, Collection<?> items) {
        Set<Object> distinct = identitySet();
        // A change in an item's field is matched with the captures' readers in bytecode, but one in a row or a list is
        // not.
        return !items.stream().allMatch(distinct::add)
                || near(Stream.of(lambda)).stream()
                        .filter(distinct::contains)
                        .anyMatch(item -> Reading.contentOf(item) != null)
                || distinct.stream().anyMatch(item -> item != null && hasNeighbour(item, distinct));
    }

    /** It looks as far as the elements of a list in one of the item's fields. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean hasNeighbour(Object item, Set<Object> items) {
        List<Object> level = List.of(item);
        for (int depth = 0; depth < 3; depth++) {
            level = level.stream()
                    .flatMap(Captures::partsOf)
                    .limit(MOST_ELEMENTS)
                    .toList();
            if (level.stream().anyMatch(part -> part != item && items.contains(part))) {
                return true;
            }
        }
        return false;
    }

    private static boolean variablesOverlap(Object lambda, long changed) {
        List<Field> variables = Fields.of(lambda);
        for (int i = 0; i < variables.size(); i++) {
            Field own = variables.get(i);
            Object object = (changed >>> i & 1) == 0 ? null : RawObjects.get(own, lambda);
            if (object == null) {
                continue;
            }
            Set<Object> others = identitySet();
            variables.stream()
                    .filter(other -> !other.equals(own))
                    .forEach(other -> others.addAll(near(Stream.ofNullable(RawObjects.get(other, lambda)))));
            Set<Object> inFields = identitySet();
            if ((!others.isEmpty()
                            && near(Stream.of(object)).stream()
                                    .filter(others::contains)
                                    .anyMatch(Captures::canChange))
                    || (Reading.contentOf(object) == null
                            && !partsOf(object).filter(Captures::canChange).allMatch(inFields::add))) {
                return true;
            }
        }
        return false;
    }

    static Set<Object> identitySet() {
        return Collections.newSetFromMap(new IdentityHashMap<>());
    }

    private static boolean canChange(Object object) {
        if (object.getClass().isArray()) {
            return Array.getLength(object) > 0;
        }
        return !Fields.isFrozen(object) && !Fields.of(object).stream().allMatch(Fields::isFinal);
    }

    private static Set<Object> near(Stream<Object> starts) {
        Set<Object> seen = identitySet();
        List<Object> found = new ArrayList<>();
        Stream<Object> next = starts;
        for (int at = 0; ; at++) {
            next.filter(each -> each != null && !Fields.isValue(each) && seen.add(each))
                    .forEach(found::add);
            if (at == found.size() || found.size() >= MOST_OBJECTS) {
                return seen;
            }
            next = partsOf(found.get(at));
        }
    }

    private static Stream<Object> partsOf(Object object) {
        return contentOf(object).filter(part -> part != null && !Fields.isValue(part));
    }

    /** The JDK's containers are read by their fields, since only those tell what a view or a wrapper is of. */
    private static Stream<Object> contentOf(Object object) {
        if (object instanceof Object[] array) {
            return Arrays.stream(array).limit(MOST_ELEMENTS);
        }
        if (Fields.isFrozen(object) && Reading.contentOf(object) instanceof Object[] parts) {
            return contentOf(parts);
        }
        boolean container = object instanceof Collection
                || object instanceof Map
                || object instanceof Map.Entry
                || object instanceof Iterator
                || object instanceof Optional
                || object instanceof Buffer;
        return Fields.of(object).stream()
                .filter(field -> !field.getType().isPrimitive())
                .filter(field -> Fields.isBundled(field.getDeclaringClass())
                        || (container
                                && !field.getDeclaringClass().isRecord()
                                && !field.getDeclaringClass().isHidden()))
                .flatMap(field -> Stream.ofNullable(RawObjects.get(field, object)));
    }
}
