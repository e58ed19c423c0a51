package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.raw.TableGrowth;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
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
    private static final int DEFAULT_BUCKETS = 16;

    static final class OrderedMap extends LinkedHashMap<Object, Object> {
        private final transient Object trait;

        OrderedMap(Object trait) {
            this.trait = trait;
        }
    }

    static final class OrderedSet extends LinkedHashSet<Object> {
        private final transient Object trait;

        OrderedSet(Object trait) {
            this.trait = trait;
        }
    }

    /** A table's size and growth. Its trait is the first number alone, unless the others are not the defaults. */
    private record Shape(int bits, float load, int plannedBuckets) {
        static Shape of(@Nullable Object trait) {
            return trait instanceof List<?> all
                    ? new Shape(HashTables.bits(all.get(0)), (Float) all.get(1), (Integer) all.get(2))
                    : new Shape(HashTables.bits(trait), DEFAULT_LOAD, DEFAULT_BUCKETS);
        }

        Object trait() {
            return load == DEFAULT_LOAD && plannedBuckets == DEFAULT_BUCKETS
                    ? Integer.valueOf(bits)
                    : List.of(bits, load, plannedBuckets);
        }

        /** Values of the first format did not record the load factor, so a table may be too full for the default. */
        float loadFor(int size) {
            return size <= (1 << bits) * load + 1 ? load : Math.ceilDiv(size, 1 << bits);
        }
    }

    private HashTables() {}

    /** Whether its order may differ on another JVM that fills it in the same way. */
    static boolean isInHashOrder(Object table) {
        return table.getClass() == HashMap.class
                || table.getClass() == HashSet.class
                || table instanceof OrderedMap
                || table instanceof OrderedSet
                || table instanceof ConcurrentHashMap;
    }

    /** Whether this is the class of a table, or of its keys, that is rebuilt here. */
    static boolean isHashed(Class<?> type) {
        Class<?> table = type.getNestHost();
        return table == HashMap.class || table == HashSet.class || table == ConcurrentHashMap.class;
    }

    /** Whether the keys among a table's parts have {@link DrawnHashes}, to judge by the first. */
    static boolean hasDrawnKeys(Object[] parts, int width) {
        return IntStream.range(0, parts.length / width)
                .mapToObj(entry -> parts[entry * width])
                .filter(Objects::nonNull)
                .limit(1)
                .anyMatch(key -> DrawnHashes.in(key) != null);
    }

    static int bucketsOf(Object trait) {
        return 1 << (trait instanceof Integer bits && bits < 0 ? bits(~bits) : Shape.of(trait).bits);
    }

    /** Whether it is a table whose order a client's JVM draws at each start. */
    static boolean hasDrawnOrder(Object value) {
        if (!isInHashOrder(value) && !(value instanceof Set && isHashed(value.getClass()))) {
            return false;
        }
        Collection<?> keys = Traits.keysOf(value);
        return keys.size() > 1 && hasDrawnKeys(keys.stream().limit(2).toArray(), 1);
    }

    /** The trait of a {@code HashMap} or a {@code HashSet}. */
    static Object shape(Object table) {
        return switch (table) {
            case OrderedMap map -> map.trait;
            case OrderedSet set -> set.trait;
            default -> {
                int bits = sizeBits(table);
                TableGrowth growth = TableGrowth.of(table);
                boolean planned = bits == 0
                        && growth.plannedBuckets > 0
                        && Traits.keysOf(table).isEmpty();
                yield new Shape(bits, growth.loadFactor, planned ? growth.plannedBuckets : DEFAULT_BUCKETS).trait();
            }
        };
    }

    /** The logarithm of the number of buckets. A spliterator halves the buckets, so it shows by how often it splits. */
    static Integer sizeBits(Object table) {
        Spliterator<?> buckets = Traits.keysOf(table).spliterator();
        int bits = 0;
        while (buckets.trySplit() != null) {
            bits++;
        }
        return bits;
    }

    static Map<Object, Object> map(@Nullable Object trait, Object[] parts) {
        Shape shape = Shape.of(trait);
        int size = parts.length / 2;
        if (size == 0 && shape.bits == 0) {
            return new HashMap<>(shape.plannedBuckets, shape.load);
        }
        Map<Object, Object> map = new HashMap<>(1 << shape.bits, shape.loadFor(size));
        allocate(map);
        if (size == (int) ((1 << shape.bits) * shape.load) + 1) {
            // The compute methods, and so groupingBy, leave a table one over its limit. They add at a chain's head.
            map = new HashMap<>(1 << shape.bits, shape.load);
            for (int i = parts.length - 2; i >= 0; i -= 2) {
                map.computeIfAbsent(parts[i], _ -> "");
            }
        }
        Traits.put(map, parts);
        return matches(map, shape.bits, parts, 2) ? map : Traits.put(new OrderedMap(shape.trait()), parts);
    }

    static Set<Object> set(@Nullable Object trait, Object[] parts) {
        Shape shape = Shape.of(trait);
        if (parts.length == 0 && shape.bits == 0) {
            return new HashSet<>(shape.plannedBuckets, shape.load);
        }
        Set<Object> set = new HashSet<>(1 << shape.bits, shape.loadFor(parts.length));
        set.add("");
        set.remove("");
        Collections.addAll(set, parts);
        if (!matches(set, shape.bits, parts, 1)) {
            set = new OrderedSet(shape.trait());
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

    private static boolean matches(Object table, int bits, Object[] parts, int width) {
        return sizeBits(table) == bits && inOrder(table, parts, width);
    }

    static boolean inOrder(Object table, Object[] parts, int width) {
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
