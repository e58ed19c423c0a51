package dev.knotwork.code.branch;

import dev.knotwork.code.classfile.Scalars;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A map's items: the iterator that its defining loop goes through, and a forecast of what that will give. */
final class Items {
    final Collection<?> collection;
    final Iterator<?> iterator;
    final List<@Nullable Object> forecast;

    private Items(Collection<?> collection, List<@Nullable Object> forecast) {
        this.collection = collection;
        this.forecast = forecast;
        iterator = iteratorOf(collection);
    }

    /** Returns null if the items cannot be read ahead. An iterator of the program's own may do anything. */
    static @Nullable Items of(Collection<?> collection) {
        Class<?> type = collection.getClass();
        if (type.getClassLoader() instanceof DefinedClasses program && program.isAuthored(type)) {
            return null;
        }
        List<@Nullable Object> forecast = read(collection);
        return forecast == null || forecast.size() < 2 ? null : new Items(collection, forecast);
    }

    /** The hash keeps the JIT from holding the iterator in registers, where looking ahead cannot see it. */
    static Iterator<?> iteratorOf(Collection<?> collection) {
        Iterator<?> iterator = collection.iterator();
        var _ = System.identityHashCode(iterator);
        return iterator;
    }

    /** Returns null if the iterator throws, or hands out one entry with changing contents. */
    private static @Nullable List<@Nullable Object> read(Collection<?> collection) {
        try {
            List<@Nullable Object> items = new ArrayList<>(collection.size());
            for (Object item : collection) {
                if (!items.isEmpty() && item == items.getLast() && item instanceof Map.Entry) {
                    return null;
                }
                items.add(item);
            }
            return items;
        } catch (RuntimeException metAgainInItsTurn) {
            return null;
        }
    }

    /** Whether the forecast still holds, now that lambdas have run which may have changed the collection. */
    boolean areUnchanged() {
        List<@Nullable Object> now = read(collection);
        if (now == null || now.size() != forecast.size()) {
            return false;
        }
        for (int i = 0; i < now.size(); i++) {
            if (!isSame(now.get(i), forecast.get(i))) {
                return false;
            }
        }
        return true;
    }

    /** An iterator may make entries and boxes anew. An entry's {@code equals} would ask the program's. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(@Nullable Object item, @Nullable Object foreseen) {
        if (item == foreseen || item == null || foreseen == null || item.getClass() != foreseen.getClass()) {
            return item == foreseen;
        }
        return (item instanceof Map.Entry<?, ?> entry && foreseen instanceof Map.Entry<?, ?> other)
                ? isSame(entry.getKey(), other.getKey()) && isSame(entry.getValue(), other.getValue())
                : Scalars.contains(item.getClass()) && item.equals(foreseen);
    }
}
