package dev.knotwork.guard.runtime;

import java.lang.reflect.Modifier;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Has {@code Set.of} and {@code Map.of} place their keys in an order that the keys alone decide. Otherwise the first to come
 * takes a contested slot, and a copy, which is filled in another order, would be gone through otherwise than its original.
 * The JVM uses this class as it starts, so it has no lambdas.
 */
public final class FixedOrder {
    private static final int MAX_DEPTH = 3;

    private FixedOrder() {}

    /** @param entries runs of {@code width} objects, each starting with its key. They stay as they are if the JDK will refuse them. */
    public static @Nullable Object[] inFixedOrder(@Nullable Object[] entries, int width) {
        if (entries.length <= width || isStarting()) {
            return entries;
        }
        long[] order = new long[entries.length / width];
        for (int i = 0; i < order.length; i++) {
            Object key = entries[i * width];
            if (key == null) {
                return entries;
            }
            order[i] = ((long) key.hashCode() << Integer.SIZE) | ((long) i * width);
        }
        sort(order);
        for (int i = 1; i < order.length; i++) {
            for (int at = i; at > 0 && order[at - 1] >> Integer.SIZE == order[at] >> Integer.SIZE; at--) {
                long earlier = order[at - 1];
                if (!followsByText(entries[(int) earlier], entries[(int) order[at]])) {
                    break;
                }
                order[at - 1] = order[at];
                order[at] = earlier;
            }
        }
        @Nullable Object[] sorted = new Object[entries.length];
        for (int i = 0; i < order.length; i++) {
            System.arraycopy(entries, (int) order[i], sorted, i * width, width);
            if (i > 0
                    && order[i - 1] >> Integer.SIZE == order[i] >> Integer.SIZE
                    && Objects.equals(sorted[(i - 1) * width], sorted[i * width])) {
                return entries;
            }
        }
        return sorted;
    }

    /** Shell's sort, since the JDK's needs lambdas. */
    private static void sort(long[] all) {
        for (int gap = all.length; gap > 1; ) {
            gap = (gap / 3) | 1;
            for (int i = gap; i < all.length; i++) {
                long next = all[i];
                int at = i;
                for (; at >= gap && all[at - gap] > next; at -= gap) {
                    all[at] = all[at - gap];
                }
                all[at] = next;
            }
        }
    }

    /** For a set of two. The JDK does not hash those, so only keys whose hashing is quick and has no effect are asked. */
    public static boolean areSwapped(@Nullable Object first, @Nullable Object second) {
        if (first == null || second == null || isStarting() || !isFlat(first, 0) || !isFlat(second, 0)) {
            return false;
        }
        try {
            int order = Integer.compare(first.hashCode(), second.hashCode());
            return order > 0 || (order == 0 && followsByText(first, second));
        } catch (RuntimeException | StackOverflowError _) {
            return false;
        }
    }

    private static boolean followsByText(@Nullable Object first, @Nullable Object second) {
        try {
            return first != null
                    && second != null
                    && isPlain(first)
                    && isPlain(second)
                    && first.toString().compareTo(second.toString()) > 0;
        } catch (RuntimeException | StackOverflowError _) {
            return false;
        }
    }

    /** Whether it is a number, a string, a date or the like, or a few levels of records of those. */
    private static boolean isFlat(@Nullable Object key, int depth) {
        if (key instanceof Record && depth < MAX_DEPTH) {
            for (Layout.Slot part : Layout.of(key.getClass()).declared()) {
                if (!Modifier.isStatic(part.modifiers()) && !isFlat(part.valueIn(key), depth + 1)) {
                    return false;
                }
            }
            return true;
        }
        return key == null
                || key instanceof Enum
                || (key instanceof Comparable && key.getClass().getClassLoader() == null);
    }

    private static boolean isPlain(Object key) {
        return key instanceof Enum || key instanceof Record || key.getClass().getClassLoader() == null;
    }

    /** See {@link Inputs#hashOfClass}. */
    private static boolean isStarting() {
        return System.out == null;
    }
}
