package dev.knotwork.cli.program;

import com.fasterxml.jackson.databind.JavaType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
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
import org.jspecify.annotations.Nullable;

/** Chooses and makes the collection or the map that JSON stands for. */
final class JsonContainers {
    private static final String GUAVA = ".common.collect.";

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
        return ClassJson.isJdk(type) || type.getName().contains(GUAVA);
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
        if (ClassJson.supertypes(type).anyMatch(owner -> owner.getName().endsWith(GUAVA + "Multiset"))) {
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

    static boolean hasOwnOrder(Object container) {
        Comparator<?> order = switch (container) {
            case SortedMap<?, ?> map -> map.comparator();
            case SortedSet<?> set -> set.comparator();
            case PriorityQueue<?> queue -> queue.comparator();
            default -> null;
        };
        return order != null
                && !order.equals(Comparator.naturalOrder())
                && !order.getClass().getName().endsWith(GUAVA + "NaturalOrdering");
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
        Object made;
        if (key != null && (type == EnumSet.class || type == EnumMap.class)) {
            Class constants = key.getRawClass();
            made = type == EnumSet.class ? EnumSet.noneOf(constants) : new EnumMap(constants);
        } else {
            Constructor<?> constructor = type.getDeclaredConstructor();
            constructor.trySetAccessible();
            made = constructor.newInstance();
        }
        if (parts instanceof Map entries) {
            ((Map) made).putAll(entries);
        } else {
            ((Collection) made).addAll((Collection) parts);
        }
        return made;
    }

    static int sizeOf(Object container) {
        return container instanceof Map<?, ?> map ? map.size() : ((Collection<?>) container).size();
    }
}
