package dev.knotwork.guard.runtime;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the patched JDK calls as it goes through a table whose order may be another in a client. It is used from the JVM's
 * first steps, so it has no initializer.
 */
public final class TableHooks {
    /** What is gone through. */
    public enum Table {
        /** The buckets of a {@code HashMap} or a {@code HashSet}. */
        BUCKETS,
        /** Those of a {@code ConcurrentHashMap} or a {@code Hashtable}, which always have their usual order. */
        FIXED_BUCKETS,
        /** A {@code Set.of} or a {@code Map.of}. */
        DRAWN,
        /** One that has been given its original's order. */
        SENT
    }

    /** A result that is the same in all of these is taken to depend on none. */
    public enum Order {
        USUAL,
        BACKWARDS,
        /** Changes which entries are neighbours, as going backwards does not. */
        SHIFTED
    }

    /** Only a worker has one. */
    public interface Listener {
        /**
         * This thread begins to go through a table. Returns the order to take.
         *
         * @param table an array of buckets, or else the collection
         * @param key one of those in the buckets
         */
        Order traversing(Table kind, Object table, @Nullable Object key);

        /** The order in which this thread has begun to go through these buckets. */
        Order orderOf(Object buckets);

        /** Where this thread notes, by identity, what follows each entry of a bucket that it goes through backwards. */
        @Nullable
        Map<Object, @Nullable Object> successors();
    }

    private static @Nullable Listener listener;

    /** How many threads may be told to take another order. Each of them sees its own change to it. */
    private static int reordering;

    private TableHooks() {}

    /** Call it before any of a program's code has run. */
    public static void install(Listener only) {
        var _ = List.of(Table.BUCKETS, Order.USUAL); // A hook must not be the first to load them.
        listener = only;
    }

    public static synchronized void addReordering(int change) {
        reordering += change;
    }

    /** Whether these are the buckets of a table in static state, and some have several keys, whose order follows its history. */
    public static boolean isCrowdedStatic(Object buckets) {
        return Marks.isCrowded(buckets);
    }

    /** The entry of a {@code HashMap} to visit in place of the first in this bucket. */
    public static @Nullable Object bucket(@Nullable Object[] buckets, int index) {
        Listener installed = listener;
        if ((index != 0 && reordering == 0) || installed == null) {
            return buckets[index];
        }
        Order order = index == 0 ? begin(installed, Table.BUCKETS, buckets) : installed.orderOf(buckets);
        int last = buckets.length - 1;
        if (order == Order.BACKWARDS) {
            return backwardsFrom(buckets[last - index], installed.successors());
        }
        // An odd factor reaches each bucket once, since their number is a power of two.
        return buckets[order == Order.USUAL ? index : (5 * index + last / 3) & last];
    }

    /** Keys that share a bucket here need not share one elsewhere. Returns the last of them, and notes the way back. */
    private static @Nullable Object backwardsFrom(
            @Nullable Object first, @Nullable Map<Object, @Nullable Object> successors) {
        if (first == null || successors == null) {
            return first;
        }
        Layout.Slot next =
                Objects.requireNonNull(Layout.of(first.getClass()).fieldNamed("java.util.HashMap$Node.next"));
        Object before = null;
        for (Object entry = first; entry != null; entry = next.valueIn(entry)) {
            successors.put(entry, before);
            before = entry;
        }
        return before;
    }

    /** The entry to visit after this one in its bucket. */
    public static @Nullable Object next(Object entry, @Nullable Object usual) {
        Listener installed = reordering == 0 ? null : listener;
        Map<Object, @Nullable Object> successors = installed == null ? null : installed.successors();
        return successors == null ? usual : successors.getOrDefault(entry, usual);
    }

    /** Whether a {@code HashMap} must not be shared out, since other threads would take its usual order. */
    public static boolean staysWhole(@Nullable Object @Nullable [] buckets) {
        Listener installed = listener;
        return installed != null && buckets != null && begin(installed, Table.BUCKETS, buckets) != Order.USUAL;
    }

    public static void fixedBuckets(@Nullable Object @Nullable [] buckets) {
        Listener installed = listener;
        if (installed != null && buckets != null) {
            var _ = begin(installed, Table.FIXED_BUCKETS, buckets);
        }
    }

    private static Order begin(Listener installed, Table kind, @Nullable Object[] buckets) {
        for (Object bucket : buckets) {
            Object key = bucket instanceof Map.Entry<?, ?> entry ? entry.getKey() : null;
            if (key != null) {
                return (key instanceof String || key instanceof Number) && !isCrowdedStatic(buckets)
                        ? Order.USUAL
                        : installed.traversing(kind, buckets, key);
            }
        }
        return Order.USUAL;
    }

    /**
     * The iterator to use for a {@code Set.of} or for the entries of a {@code Map.of}.
     *
     * @param sent the order that it has been given, if any
     */
    public static Iterator<?> iterator(Iterator<?> usual, Collection<?> table, Object @Nullable [] sent) {
        Order order = orderOfDrawn(table, sent);
        if (order == Order.USUAL) {
            return usual;
        }
        Object[] entries = new Object[table.size()];
        for (int i = 0; i < entries.length; i++) {
            entries[i] = usual.next();
        }
        List<Object> all = Arrays.asList(entries);
        if (order == Order.BACKWARDS) {
            Collections.reverse(all);
        } else {
            Collections.rotate(all, 1);
        }
        return all.iterator();
    }

    /** Whether to begin a {@code Set.of} two keys with its second. */
    public static boolean isReversed(boolean usual, Collection<?> pair, Object @Nullable [] sent) {
        return usual ^ (listener != null && orderOfDrawn(pair, sent) != Order.USUAL);
    }

    private static Order orderOfDrawn(Collection<?> table, Object @Nullable [] sent) {
        Listener installed = listener;
        return installed == null || table.size() < 2
                ? Order.USUAL
                : installed.traversing(sent == null ? Table.DRAWN : Table.SENT, table, null);
    }
}
