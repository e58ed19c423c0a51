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
     * Whether a variable through which a lambda makes changes leads to the same object as another does, or an
     * item that it changes comes twice.
     *
     * @param changed a bit for each such variable, in the order of capture, and the sign for the items
     */
    public static boolean overlap(Object lambda, Collection<?> items, long changed) {
        Set<Object> distinct = Collections.newSetFromMap(new IdentityHashMap<>());
        if (changed < 0 && !items.stream().allMatch(distinct::add)) {
            return true;
        }
        // A change in an item's field is matched with its readers in bytecode, but one in a row or a list is not.
        if (changed < 0
                && near(Stream.of(lambda)).stream()
                        .filter(distinct::contains)
                        .anyMatch(item -> Reading.contentOf(item) != null)) {
            return true;
        }
        if (changed << 1 == 0 || Fields.of(lambda).size() < 2) {
            return false;
        }
        List<Set<Object>> reached = Fields.of(lambda).stream()
                .map(variable -> near(Stream.ofNullable(RawObjects.get(variable, lambda))))
                .toList();
        for (int i = 0; i < reached.size(); i++) {
            for (int other = 0; (changed >>> i & 1) != 0 && other < reached.size(); other++) {
                if (other != i
                        && reached.get(i).stream()
                                .filter(reached.get(other)::contains)
                                .anyMatch(Captures::canChange)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean canChange(Object object) {
        if (object.getClass().isArray()) {
            return Array.getLength(object) > 0;
        }
        return !Fields.isFrozen(object) && !Fields.of(object).stream().allMatch(Fields::isFinal);
    }

    private static Set<Object> near(Stream<Object> starts) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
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

    /** The JDK's containers are read by their fields, since only those tell what a view or a wrapper is of. */
    private static Stream<Object> partsOf(Object object) {
        if (object instanceof Object[] array) {
            return Arrays.stream(array).limit(MOST_ELEMENTS);
        }
        if (Fields.isFrozen(object) && Reading.contentOf(object) instanceof Object[] parts) {
            return partsOf(parts);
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
