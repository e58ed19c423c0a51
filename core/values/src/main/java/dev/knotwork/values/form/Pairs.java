package dev.knotwork.values.form;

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
        if (HashTables.inOrder(set(false, sorted), order, 1) || !HashTables.inOrder(set(true, sorted), order, 1)) {
            return false;
        }
        out.unsettle();
        return out.keepsSplitPoints;
    }

    static Set<Object> set(@Nullable Object isReversed, Object[] sorted) {
        return Boolean.TRUE.equals(isReversed) ? Set.of(sorted[1], sorted[0]) : Set.of(sorted);
    }
}
