package dev.knotwork.cli.program;

import dev.knotwork.values.form.RawObjects;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Traces the first key of any of Guava's views to a sorted map or set that may find it by an unequal one. */
final class KeySource {
    private final Object key;
    private final Predicate<Class<?>> isText;
    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

    private KeySource(Object key, Predicate<Class<?>> isText) {
        this.key = key;
        this.isText = isText;
    }

    static Optional<Object> of(Object view, Predicate<Class<?>> isText) {
        if (!isMachinery(view) || view instanceof List) {
            return Optional.empty();
        }
        Iterator<?> keys = JsonContainers.keysOf(view).iterator();
        Object key = keys.hasNext() ? keys.next() : null;
        if (key == null) {
            return Optional.empty();
        }
        // A map that holds maps has its keys from those, whatever else it leads to.
        List<Object> maps = view instanceof Map
                ? heldBy(view).stream().filter(Map.class::isInstance).toList()
                : List.of();
        return new KeySource(key, isText).among(maps.isEmpty() ? List.of(view) : maps);
    }

    private Optional<Object> among(List<Object> objects) {
        for (Object each : objects) {
            if (seen.add(each)) {
                Optional<Object> found = SortedViews.isSorted(each)
                        ? Optional.of(each).filter(this::isSource)
                        : among(isMachinery(each) ? heldBy(each) : SortedViews.viewed(each));
                if (found.isPresent()) {
                    return found;
                }
            }
        }
        return Optional.empty();
    }

    @SuppressWarnings("unchecked")
    private boolean isSource(Object sorted) {
        if (SortedViews.hasNaturalOrder(sorted) && !JsonContainers.mayMatchUnequal(key, isText)) {
            return false;
        }
        try {
            return key.equals(
                    sorted instanceof SortedMap
                            ? ((SortedMap<Object, ?>) sorted).tailMap(key).firstKey()
                            : ((SortedSet<Object>) sorted).tailSet(key).first());
        } catch (RuntimeException _) {
            return false; // The key is after its last, or is of a kind that it cannot compare.
        }
    }

    /** Whether it is one of Guava's objects whose fields lead to collections, and not straight to elements. */
    private static boolean isMachinery(Object object) {
        return switch (object) {
            case Map.Entry<?, ?> _ -> false;
            case Map<?, ?> _, Set<?> _, List<?> _ -> JsonContainers.isGuavaView(object.getClass());
            default -> object.getClass().getName().contains(JsonContainers.GUAVA);
        };
    }

    /** What its fields hold. A table or a multimap keeps further collections as the values of a map. */
    private static List<Object> heldBy(Object object) {
        Class<?> type = object.getClass();
        List<Object> fields = ClassJson.supertypes(type)
                .filter(owner -> !ClassJson.isJdk(owner))
                .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .flatMap(field -> Stream.ofNullable(RawObjects.get(field, object)))
                .toList();
        List<Object> held = new ArrayList<>(fields);
        if (JsonContainers.isGuava(type, "Table") || JsonContainers.isGuava(type, "Multimap")) {
            for (Object field : fields) {
                if (field instanceof Map<?, ?> map && !isMachinery(map)) {
                    map.values().stream().takeWhile(SortedViews::isSorted).forEach(held::add);
                }
            }
        }
        return held;
    }
}
