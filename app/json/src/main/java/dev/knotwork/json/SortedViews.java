package dev.knotwork.json;

import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A wrapper or a view of a sorted map or set finds keys as that does, although its own class is not sorted. */
final class SortedViews {
    private SortedViews() {}

    /**
     * The sorted maps and sets to which it leaves its lookups, if they may find a key that is equal to none of theirs.
     */
    static List<Object> behind(Object container, Predicate<Class<?>> isText) {
        List<Object> sorted = new ArrayList<>();
        if (!isSorted(container)) {
            collect(container, isText, sorted, Collections.newSetFromMap(new IdentityHashMap<>()));
        }
        sorted.removeIf(each -> hasNaturalOrder(each) && !JsonContainers.findsUnequal(each, isText));
        return sorted;
    }

    /** In either direction. */
    static boolean hasNaturalOrder(Object sorted) {
        Comparator<?> order = JsonContainers.ownOrder(sorted);
        return order == null || order.equals(Comparator.reverseOrder());
    }

    /** A sorted copy that behaves as the view does, or null if none would, as for the union of two sets. */
    @SuppressWarnings({"unchecked", "rawtypes"})
    static @Nullable Object copy(Object view, Object sorted) {
        for (Object at = view; !isSorted(at); at = viewed(at).getFirst()) {
            if (viewed(at).size() != 1 || JsonContainers.isGuava(at.getClass(), "Multiset")) {
                return null;
            }
        }
        Comparator order = JsonContainers.ownOrder(sorted);
        return JsonContainers.fill(view instanceof Map ? new TreeMap(order) : new TreeSet(order), view);
    }

    static boolean isSorted(Object container) {
        return container instanceof SortedMap || container instanceof SortedSet;
    }

    private static void collect(Object container, Predicate<Class<?>> isText, List<Object> sorted, Set<Object> seen) {
        if (seen.add(container)) {
            if (isSorted(container)) {
                sorted.add(container);
            } else {
                List<Object> viewed = viewed(container);
                viewed.forEach(each -> collect(each, isText, sorted, seen));
                if (viewed.isEmpty()) {
                    KeySource.of(container, isText).ifPresent(sorted::add);
                }
            }
        }
    }

    /** Calls a method of one of Guava's interfaces, which only the program's loader has. */
    static Object ask(Object view, String owner, String method) {
        Class<?> type = ClassJson.supertypes(view.getClass())
                .filter(each -> each.getName().endsWith(JsonContainers.GUAVA + owner))
                .findFirst()
                .orElseThrow();
        return RawObjects.reflect(() -> type.getMethod(method).invoke(view));
    }

    private static Object outerOf(Object inner) {
        return Objects.requireNonNull(
                RawObjects.get(RawObjects.reflect(() -> inner.getClass().getDeclaredField("this$0")), inner));
    }

    /** The maps and sets whose keys are its own. A transient field holds a view of it, and not what it views. */
    static List<Object> viewed(Object view) {
        Class<?> type = view.getClass();
        if (JsonContainers.isGuava(type, "StandardTable$Column")) {
            return List.of(ask(outerOf(view), "Table", "rowKeySet"));
        }
        if (JsonContainers.isGuava(type, "Multiset")) {
            return List.of(ask(view, "Multiset", "elementSet"));
        }
        boolean isWrapper =
                type.getNestHost() == Collections.class && !type.getName().contains("Singleton");
        boolean isKeyed = view instanceof Map || view instanceof Set;
        // The items of a set of entries are not the keys.
        if ((!isWrapper && !(isKeyed && JsonContainers.isGuavaView(type)))
                || type.getName().contains("EntrySet")
                || view instanceof List) {
            return List.of();
        }
        Set<Object> viewed = Collections.newSetFromMap(new IdentityHashMap<>());
        ClassJson.supertypes(type)
                .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
                .filter(field -> Map.class.isAssignableFrom(field.getType())
                        || Collection.class.isAssignableFrom(field.getType()))
                .forEach(field -> viewed.add(RawObjects.get(field, view)));
        viewed.remove(null);
        if (view instanceof Map && viewed.stream().anyMatch(Map.class::isInstance)) {
            viewed.removeIf(Collection.class::isInstance); // A filtered map also holds its entries.
        }
        return List.copyOf(viewed);
    }
}
