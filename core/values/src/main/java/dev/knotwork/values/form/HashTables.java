package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds hash tables so that they iterate as the originals did.
 *
 * <p>A table of the same size, filled in the order of iteration, has the same chains and grows the same way. That fails
 * where keys hash by identity, as enums do, or where a bucket became a tree. So the order is checked, and if it is
 * wrong a linked subclass stands in.
 */
@SuppressWarnings("serial")
final class HashTables {
    private static final float DEFAULT_LOAD = 0.75f;

    static final class OrderedMap extends LinkedHashMap<Object, Object> {
        private final int sizeBits;

        OrderedMap(int sizeBits) {
            this.sizeBits = sizeBits;
        }
    }

    static final class OrderedSet extends LinkedHashSet<Object> {
        private final int sizeBits;

        OrderedSet(int sizeBits) {
            this.sizeBits = sizeBits;
        }
    }

    private HashTables() {}

    /** The logarithm of the number of buckets. A spliterator halves the buckets, so it shows by how often it splits. */
    static Integer sizeBits(Object table) {
        return switch (table) {
            case OrderedMap map -> map.sizeBits;
            case OrderedSet set -> set.sizeBits;
            default -> {
                Spliterator<?> buckets = Traits.keysOf(table).spliterator();
                int bits = 0;
                while (buckets.trySplit() != null) {
                    bits++;
                }
                yield bits;
            }
        };
    }

    static Map<Object, Object> map(@Nullable Object sizeBits, Object[] parts) {
        int bits = bits(sizeBits);
        int size = parts.length / 2;
        if (size == 0 && bits == 0) {
            return new HashMap<>();
        }
        Map<Object, Object> map;
        if (size == (int) ((1 << bits) * DEFAULT_LOAD) + 1) {
            // The compute methods, and so groupingBy, leave a table one over its limit. They add at a chain's head.
            map = new HashMap<>(1 << bits);
            for (int i = parts.length - 2; i >= 0; i -= 2) {
                map.computeIfAbsent(parts[i], _ -> "");
            }
        } else {
            map = new HashMap<>(1 << bits, load(bits, size));
            allocate(map);
        }
        Traits.put(map, parts);
        return matches(map, bits, parts, 2) ? map : Traits.put(new OrderedMap(bits), parts);
    }

    static Set<Object> set(@Nullable Object sizeBits, Object[] parts) {
        int bits = bits(sizeBits);
        if (parts.length == 0 && bits == 0) {
            return new HashSet<>();
        }
        Set<Object> set = new HashSet<>(1 << bits, load(bits, parts.length));
        set.add("");
        set.remove("");
        Collections.addAll(set, parts);
        if (!matches(set, bits, parts, 1)) {
            set = new OrderedSet(bits);
            Collections.addAll(set, parts);
        }
        return set;
    }

    static ConcurrentHashMap<Object, Object> concurrentMap(@Nullable Object sizeBits, Object[] parts) {
        int bits = bits(sizeBits);
        ConcurrentHashMap<Object, Object> map = new ConcurrentHashMap<>();
        if (bits > 0) {
            // This constructor rounds one more than it is given up to a power of two.
            map = new ConcurrentHashMap<>(1 << (bits - 1), 1f);
            allocate(map);
        }
        if (!inOrder(Traits.put(map, parts), parts, 2)) {
            throw new Refusal("a ConcurrentHashMap in it cannot be given its order here. Use a LinkedHashMap");
        }
        return map;
    }

    /** A plain {@code HashMap} that iterates over these values in order. The keys are replaced. */
    static Map<Object, Object> mapInOrder(Object[] parts) {
        Map<Object, Object> map = HashMap.newHashMap(parts.length / 2);
        for (int i = 0; i < parts.length / 2; i++) {
            // HashMap folds a hash's high half into its low half, and folding twice undoes that.
            map.put(i ^ (i >>> 16), parts[2 * i + 1]);
        }
        return map;
    }

    /** A table that was copied as it lay, or filled before its keys were whole, may have them in the wrong buckets. */
    static void checkLookups(Object table) {
        Collection<?> keys = Traits.keysOf(table);
        if (!keys.containsAll(Arrays.asList(keys.toArray()))) {
            throw new Refusal("a copy of the " + table.getClass().getTypeName() + " in it would not find its keys,"
                    + " since they hash by identity or refer back to it. Use a LinkedHashMap with simpler keys");
        }
    }

    private static int bits(@Nullable Object sizeBits) {
        return Objects.checkIndex((Integer) Objects.requireNonNull(sizeBits), 31);
    }

    /** A table is allocated at its first entry. */
    private static void allocate(Map<Object, Object> map) {
        map.put("", "");
        map.remove("");
    }

    /** The load factor cannot be read. It is the default unless the table is too full for that. */
    private static float load(int bits, int size) {
        return size <= (1 << bits) * DEFAULT_LOAD ? DEFAULT_LOAD : Math.ceilDiv(size, 1 << bits);
    }

    private static boolean matches(Object table, int bits, Object[] parts, int width) {
        return sizeBits(table) == bits && inOrder(table, parts, width);
    }

    private static boolean inOrder(Object table, Object[] parts, int width) {
        int at = 0;
        for (Object key : Traits.keysOf(table)) {
            if (key != parts[at]) {
                return false;
            }
            at += width;
        }
        return true;
    }
}
