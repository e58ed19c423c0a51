package dev.knotwork.values.form;

import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Guava's immutable lists, sets and maps, by their elements. They could be copied like any library's objects, but would
 * then be larger, and could not be known to be immutable.
 */
public final class GuavaForms {
    private static final String PREFIX = "com.google.common.collect.Immutable";

    private GuavaForms() {}

    /** Whether it is a view that may look things up by a comparator, which a plain copy would lose. */
    static boolean mayBeSorted(Class<?> type) {
        return type.getName()
                .matches(Pattern.quote(PREFIX)
                        + "(SortedAsList|Sorted\\w+\\$.*|Multiset\\$EntrySet|Map\\$(MapViewOf|IteratorBased).*)");
    }

    /** Null for any other class, including the sorted sets and the two-way maps. */
    public static @Nullable Form of(Class<?> type) {
        for (Class<?> base = type; base != null; base = base.getSuperclass()) {
            switch (base.getName()) {
                case PREFIX + "List", PREFIX + "Set" -> {
                    Method copy = copyOf(base, Collection.class);
                    return new ContainerForm(base, _ -> null, (_, parts) -> call(copy, Arrays.asList(parts)));
                }
                case PREFIX + "Map" -> {
                    Method copy = copyOf(base, Map.class);
                    return new ContainerForm(
                            base, _ -> null, (_, parts) -> call(copy, Traits.put(new LinkedHashMap<>(), parts)));
                }
                case PREFIX + "SortedMap" -> {
                    Method copy = RawObjects.reflect(() -> type.getMethod("copyOfSorted", SortedMap.class));
                    return new ContainerForm(
                            base,
                            Traits::comparator,
                            (order, parts) -> call(copy, Traits.put(new TreeMap<>(Traits.order(order)), parts)));
                }
                case PREFIX + "BiMap", PREFIX + "SortedSet" -> {
                    return null;
                }
                default -> {}
            }
        }
        return null;
    }

    private static Method copyOf(Class<?> base, Class<?> source) {
        return RawObjects.reflect(() -> base.getMethod("copyOf", source));
    }

    private static Object call(Method copy, Object source) {
        return RawObjects.reflect(() -> copy.invoke(null, source));
    }
}
