package dev.knotwork.values.form;

import dev.knotwork.values.form.ScalarForms.ClassName;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** Finds out, through public methods, what a JDK container keeps to itself, and helps to rebuild one. */
final class Traits {
    private Traits() {}

    /** {@code Stream.toList} and {@code List.of} share a class, and differ on {@code contains(null)}. */
    static Object allowsNulls(Object immutable) {
        List<?> list = (List<?>) immutable;
        if (list.getClass() != List.of().getClass()
                && list.getClass() != List.of(1).getClass()) {
            try {
                var _ = list.contains(null);
                return true;
            } catch (NullPointerException _) {
                return false;
            }
        }
        for (Object element : list) {
            if (element == null) {
                return true;
            }
        }
        // Much cheaper than an exception: only a list that rejects nulls is its own copy.
        return List.copyOf(list) != list;
    }

    @SuppressWarnings("unchecked")
    static Object isAccessOrdered(Object map) {
        var probe = (LinkedHashMap<Object, Object>) ((LinkedHashMap<?, ?>) map).clone();
        probe.clear();
        probe.put(0, 0);
        probe.put(1, 1);
        probe.replace(0, 0);
        return probe.firstEntry().getKey().equals(1);
    }

    static @Nullable Object comparator(Object sorted) {
        return sorted instanceof SortedMap<?, ?> map ? map.comparator() : ((SortedSet<?>) sorted).comparator();
    }

    static Object enumType(Object container) {
        Collection<?> constants = keysOf(container);
        if (!constants.isEmpty()) {
            return new ClassName(((Enum<?>) constants.iterator().next()).getDeclaringClass());
        }
        if (container instanceof EnumSet<?> set && !EnumSet.complementOf(set).isEmpty()) {
            return enumType(EnumSet.complementOf(set));
        }
        Field type = container instanceof EnumSet
                ? RawObjects.field(EnumSet.class, "elementType")
                : RawObjects.field(EnumMap.class, "keyType");
        return new ClassName((Class<?>) Objects.requireNonNull(RawObjects.get(type, container)));
    }

    static Collection<?> keysOf(Object container) {
        return container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container;
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    static Set<Object> enumSet(@Nullable Object type) {
        return EnumSet.noneOf((Class) ((ClassName) Objects.requireNonNull(type)).type());
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    static Map<Object, Object> enumMap(@Nullable Object type) {
        return new EnumMap(((ClassName) Objects.requireNonNull(type)).type());
    }

    @SuppressWarnings("unchecked")
    static @Nullable Comparator<Object> order(@Nullable Object trait) {
        return (Comparator<Object>) trait;
    }

    static <M extends Map<Object, Object>> M put(M map, Object[] parts) {
        for (int i = 0; i < parts.length; i += 2) {
            map.put(parts[i], parts[i + 1]);
        }
        return map;
    }

    /** The parts of a map with these keys. */
    static Object[] keys(Object[] keys) {
        Object[] parts = new Object[2 * keys.length];
        Arrays.setAll(parts, i -> keys[i / 2]);
        return parts;
    }

    /** The parts of a map from 0, 1, 2 and so on to these values. */
    static Object[] numbered(Object[] values) {
        Object[] parts = new Object[2 * values.length];
        Arrays.setAll(parts, i -> i % 2 == 0 ? Integer.valueOf(i / 2) : values[i / 2]);
        return parts;
    }
}
