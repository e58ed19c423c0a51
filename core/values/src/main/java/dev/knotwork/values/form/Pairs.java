package dev.knotwork.values.form;

import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A {@code Set.of} two keys keeps them as it was given them, unless the patched JDK can sort them. Its trait says which came first. */
final class Pairs {
    private Pairs() {}

    /** Whether its copy has its order only if it is made from the sorted keys in reverse. */
    static boolean isReversed(Encoder out, Object set, Object[] sorted) {
        if (!out.values.woven || !(set instanceof Set<?> pair) || sorted.length != 2 || sorted[0].equals(sorted[1])) {
            return false;
        }
        Object[] order = pair.toArray();
        if (HashTables.inOrder(set(null, sorted), order, 1) || !HashTables.inOrder(set(true, sorted), order, 1)) {
            return false;
        }
        out.unsettle();
        return out.keepsSplitPoints;
    }

    /** Whether this JDK would not give the keys this order, which is then a client's. */
    static boolean isForced(Object[] order) {
        return !order[0].equals(order[1]) && !HashTables.inOrder(nearest(order), order, 1);
    }

    private static Set<Object> nearest(Object[] order) {
        Set<Object> pair = Set.of(order);
        return HashTables.inOrder(pair, order, 1) ? pair : Set.of(order[1], order[0]);
    }

    /** @param trait true to make it from the keys in reverse, and false to give it their very order */
    static Set<Object> set(@Nullable Object trait, Object[] keys) {
        if (!Boolean.FALSE.equals(trait)) {
            return Boolean.TRUE.equals(trait) ? Set.of(keys[1], keys[0]) : Set.of(keys);
        }
        Set<Object> pair = nearest(keys);
        if (!HashTables.inOrder(pair, keys, 1)) {
            Field first = RawObjects.field(pair.getClass(), "e0");
            Field second = RawObjects.field(pair.getClass(), "e1");
            Object moved = RawObjects.get(first, pair);
            RawObjects.set(first, pair, RawObjects.get(second, pair));
            RawObjects.set(second, pair, moved);
        }
        return pair;
    }
}
