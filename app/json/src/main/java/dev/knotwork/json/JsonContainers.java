package dev.knotwork.json;

import com.fasterxml.jackson.databind.JavaType;
import dev.knotwork.values.form.Values;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses and makes the collection or the map that JSON stands for. */
final class JsonContainers {
    static final String GUAVA = ".common.collect.";

    private static final int MOST_ROOM = 1 << 16;

    /** An interface gets the first of these that fits. Order is part of a call's identity, so they keep it. */
    private static final List<Class<?>> USUAL = List.of(
            ArrayList.class,
            LinkedHashSet.class,
            TreeSet.class,
            LinkedList.class,
            LinkedHashMap.class,
            TreeMap.class,
            ConcurrentHashMap.class,
            ConcurrentSkipListMap.class);

    private JsonContainers() {}

    /** Whether it is known to be no more than its elements. */
    static boolean isStandard(Class<?> type) {
        return ClassJson.isJdk(type) || type.getName().contains(GUAVA) || isStandIn(type);
    }

    /** Whether it is, or extends, the class of Guava's collections that has this name. */
    static boolean isGuava(Class<?> type, String name) {
        return !ClassJson.isJdk(type)
                && ClassJson.supertypes(type).anyMatch(owner -> owner.getName().endsWith(GUAVA + name));
    }

    static boolean isGuavaView(Class<?> type) {
        return type.getName().contains(GUAVA)
                && ClassJson.supertypes(type).noneMatch(owner -> owner.getName().contains(GUAVA + "Immutable"));
    }

    /** The decoder makes one for a hash table whose order this JVM would not repeat. */
    private static boolean isStandIn(Class<?> type) {
        return type.getPackageName().equals(Values.class.getPackageName()) && ClassJson.isContainer(type);
    }

    /** The class that is made where this one is declared. */
    static Class<?> madeFor(Class<?> declared) {

        boolean open = declared.isInterface() || declared.getSimpleName().startsWith("Abstract");
        return USUAL.stream()
                .filter(usual -> open && declared.isAssignableFrom(usual))
                .findFirst()
                .orElse(declared);
    }

    /** The plainest class that behaves as this one does. */
    static Class<?> kindOf(Class<?> type) {
        if (Map.class.isAssignableFrom(type)) {
            return SortedMap.class.isAssignableFrom(type) ? TreeMap.class : LinkedHashMap.class;
        }
        if (Set.class.isAssignableFrom(type)) {
            return SortedSet.class.isAssignableFrom(type) ? TreeSet.class : LinkedHashSet.class;
        }
        if (isGuava(type, "Multiset")) {
            return nearestPublic(type, Object.class);
        }
        return type == PriorityQueue.class ? type : ArrayList.class;
    }

    static Class<?> nearestPublic(Class<?> type, Class<?> place) {
        return ClassJson.supertypes(type)
                .filter(owner -> place.isAssignableFrom(owner) && Modifier.isPublic(owner.getModifiers()))
                .findFirst()
                .orElse(type);
    }

    /** Null unless it has a comparator other than the natural one. */
    static @Nullable Comparator<?> ownOrder(Object container) {
        Comparator<?> order = switch (container) {
            case SortedMap<?, ?> map -> map.comparator();
            case SortedSet<?> set -> set.comparator();
            case PriorityQueue<?> queue -> queue.comparator();
            default -> null;
        };
        if (order == null || order.equals(Comparator.naturalOrder())) {
            return null;
        }
        String name = order.getClass().getName();
        if (name.endsWith(GUAVA + "ReverseNaturalOrdering")) {
            return Comparator.reverseOrder();
        }
        return name.endsWith(GUAVA + "NaturalOrdering") ? null : order;
    }

    /** @param parts a collection or a map of what it is to hold */
    @SuppressWarnings({"unchecked", "rawtypes"})
    static Object make(Class<?> declared, @Nullable JavaType key, Object parts) throws ReflectiveOperationException {
        Class<?> type = madeFor(declared);
        if (type.getName().contains(GUAVA + "Immutable")) {
            String name = type.getName().replace("ImmutableCollection", "ImmutableList");
            return Class.forName(name, true, type.getClassLoader())
                    .getMethod("copyOf", parts instanceof Map ? Map.class : Iterable.class)
                    .invoke(null, parts);
        }
        if (isHashTable(type)) {
            return hashTable(type, parts);
        }
        Object made;
        if (key != null && (type == EnumSet.class || type == EnumMap.class)) {
            Class constants = key.getRawClass();
            made = type == EnumSet.class ? EnumSet.noneOf(constants) : new EnumMap(constants);
        } else {
            Constructor<?> constructor = type.getDeclaredConstructor();
            constructor.trySetAccessible();
            made = constructor.newInstance();
        }
        return fill(made, parts);
    }

    static boolean isHashTable(Class<?> type) {
        return type == HashMap.class || type == HashSet.class || type == ConcurrentHashMap.class;
    }

    /** Whether the table that is made where this class is declared may have another order, in this JVM or the next. */
    static boolean mayBeReordered(Object value, Class<?> declared) {
        Class<?> type = madeFor(declared);
        return isHashTable(type)
                && sizeOf(value) > 1
                && !(keysOf(value).stream().allMatch(key -> key instanceof String || key instanceof Number)
                        && hasOrderOf(value, usualTable(type, value)));
    }

    private static Object usualTable(Class<?> type, Object parts) {
        return type == HashSet.class
                ? fill(new HashSet<>(), parts)
                : putEach(type == HashMap.class ? new HashMap<>() : new ConcurrentHashMap<>(), parts);
    }

    /** It is made as a program would make it. If that gives another order than that of its parts, one that keeps it stands in. */
    private static Object hashTable(Class<?> type, Object parts) {
        Object usual = usualTable(type, parts);
        if (ArgumentReading.keepsKeys() || hasOrderOf(parts, usual)) {
            return usual;
        }
        if (type != ConcurrentHashMap.class) {
            return fill(type == HashSet.class ? new LinkedHashSet<>() : new LinkedHashMap<>(), parts);
        }
        // That has no linked kind, but its order follows from its size.
        for (int room = Math.max(1, sizeOf(parts) / 2); room <= Math.max(MOST_ROOM, 4L * sizeOf(parts)); room *= 2) {
            Object sized = putEach(new ConcurrentHashMap<>(room), parts);
            if (hasOrderOf(parts, sized)) {
                return sized;
            }
        }
        return usual;
    }

    /** {@code putAll} would choose another size for the table, and that is in a call's key. */
    private static Object putEach(Map<Object, Object> table, Object entries) {
        ((Map<?, ?>) entries).forEach(table::put);
        return table;
    }

    static boolean hasOrderOf(Object parts, Object table) {
        return Arrays.equals(keysOf(parts).toArray(), keysOf(table).toArray());
    }

    static Collection<?> keysOf(Object container) {
        return container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container;
    }

    /** Whether a sorted map or set may find a key that is equal to none of its own. */
    static boolean findsUnequal(Object container, Predicate<Class<?>> isText) {
        return (container instanceof SortedMap || container instanceof SortedSet)
                && keysOf(container).stream().anyMatch(key -> key != null && mayMatchUnequal(key, isText));
    }

    /** Whether its natural order may take it for a key that it does not equal. */
    static boolean mayMatchUnequal(Object key, Predicate<Class<?>> isText) {
        return key instanceof BigDecimal
                || (!(key instanceof Enum) && !ClassJson.isJdk(key.getClass()) && !isText.test(key.getClass()));
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    static Object fill(Object made, Object parts) {
        if (parts instanceof Map entries) {
            ((Map) made).putAll(entries);
        } else {
            ((Collection) made).addAll((Collection) parts);
        }
        return made;
    }

    static int sizeOf(Object container) {
        return keysOf(container).size();
    }
}
