package dev.knotwork.json;

import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Traces the keys of a set of entries, or of any of Guava's views, to a sorted map or set that may find one by an unequal one. */
final class KeySource {
    private static final Pattern ENTRIES = Pattern.compile("Entr(ySet|ies)|CellSet");

    private final Set<@Nullable Object> keys = new HashSet<>();
    private final Object view;
    private final Predicate<Class<?>> isText;
    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

    private KeySource(Object view, Predicate<Class<?>> isText) {
        this.view = view;
        this.isText = isText;
    }

    static Optional<Object> of(Object view, Predicate<Class<?>> isText) {
        if (!isMachinery(view) || view instanceof List) {
            return Optional.empty();
        }
        // A map that holds maps has its keys from those, whatever else it leads to.
        List<Object> maps = view instanceof Map
                ? heldBy(view).stream().filter(Map.class::isInstance).toList()
                : List.of();
        return new KeySource(view, isText).among(maps.isEmpty() ? List.of(view) : maps);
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

    private boolean isSource(Object sorted) {
        if (keys.isEmpty()) {
            JsonContainers.keysOf(view).forEach(this::addKeys);
        }
        boolean isNatural = SortedViews.hasNaturalOrder(sorted);
        return JsonContainers.keysOf(sorted).stream()
                .anyMatch(key -> key != null
                        && (!isNatural || JsonContainers.mayMatchUnequal(key, isText))
                        && keys.contains(key));
    }

    /** An entry or a cell is found by its parts. */
    private void addKeys(@Nullable Object item) {
        keys.add(item);
        if (item instanceof Map.Entry<?, ?> entry) {
            keys.add(entry.getKey());
            keys.add(entry.getValue());
        } else if (item != null && JsonContainers.isGuava(item.getClass(), "Table$Cell")) {
            keys.add(SortedViews.ask(item, "Table$Cell", "getRowKey"));
            keys.add(SortedViews.ask(item, "Table$Cell", "getColumnKey"));
        }
    }

    /** Whether its fields lead to collections, and not straight to elements. */
    private static boolean isMachinery(Object object) {
        Class<?> type = object.getClass();
        return switch (object) {
            case Map.Entry<?, ?> _ -> false;
            case Collection<?> _
            when JsonContainers.isStandard(type)
                    && ENTRIES.matcher(type.getName()).find() -> true;
            case Map<?, ?> _, Set<?> _, List<?> _ -> JsonContainers.isGuavaView(type);
            default -> type.getName().contains(JsonContainers.GUAVA);
        };
    }

    /** What its fields hold. A table or a multimap keeps further collections as the values of a map. */
    private static List<Object> heldBy(Object object) {
        Class<?> type = object.getClass();
        List<Object> fields = ClassJson.supertypes(type)
                .filter(owner -> ClassJson.isJdk(type) || !ClassJson.isJdk(owner))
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
