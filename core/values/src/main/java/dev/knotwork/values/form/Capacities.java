package dev.knotwork.values.form;

import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** When a container will next grow, where its size and its trait do not tell. No constructor can set that. */
@SuppressWarnings("JdkObsolete")
final class Capacities {
    private static final Field THRESHOLD = RawObjects.field(HashMap.class, "threshold");
    private static final Field SIZE_CONTROL = RawObjects.field(ConcurrentHashMap.class, "sizeCtl");
    private static final Field ELEMENTS = RawObjects.field(Vector.class, "elementData");
    private static final Field INCREMENT = RawObjects.field(Vector.class, "capacityIncrement");

    private Capacities() {}

    /** What stands before a container's trait. */
    interface Sent {
        /** Returns the copy, or one to take its place. */
        Object restore(Object copy);
    }

    /** Writes nothing if the trait says enough. */
    static void write(Encoder out, Object container, @Nullable Object trait) {
        // Only a result can be added to, so an argument's key stays free of these two.
        if (out.isOutcome && isTable(container) && TreeBuckets.write(out, container)) {
            return;
        }
        int planned = out.isOutcome ? plannedBuckets(container) : 0;
        long[] capacity = planned > 0 ? new long[] {planned} : of(container, trait);
        if (capacity != null) {
            out.writeByte(Form.CAPACITY);
            ScalarForms.numbers(out, Arrays.copyOf(capacity, 2));
        } else if (out.keepsSplitPoints) {
            SplitPoints.write(out, container);
        }
    }

    static Sent read(Decoder in) {
        long first = in.readNumber();
        if (first == SplitPoints.TREE || first == SplitPoints.BUCKETS) {
            return SplitPoints.read(in, first);
        }
        in.hasCapacities = true;
        if (first == TreeBuckets.KIND) {
            return TreeBuckets.read(in);
        }
        long[] capacity = {first, in.readNumber()};
        return copy -> restore(copy, capacity);
    }

    /** Whether the trait does not say enough. */
    static boolean isUnusual(Object container, @Nullable Object trait) {
        return of(container, trait) != null;
    }

    private static long @Nullable [] of(Object container, @Nullable Object trait) {
        if (container instanceof Vector<?> vector) {
            return new long[] {vector.capacity(), (Integer) Objects.requireNonNull(RawObjects.get(INCREMENT, vector))};
        }
        // A table doubles its threshold, and so its rounding error. Only an unusual load factor has one.
        return isTable(container) && trait instanceof List<?> shape && (Float) shape.get(1) * 16 % 1 != 0
                ? new long[] {(Integer) Objects.requireNonNull(RawObjects.get(THRESHOLD, mapOf(container)))}
                : null;
    }

    private static Object restore(Object copy, long[] capacity) {
        if (copy instanceof Vector<?> vector) {
            RawObjects.set(
                    ELEMENTS, vector, Arrays.copyOf(vector.toArray(), Math.max(vector.size(), (int) capacity[0])));
            RawObjects.set(INCREMENT, vector, (int) capacity[1]);
        } else if (concurrentMapOf(copy) instanceof ConcurrentHashMap<?, ?> map) {
            RawObjects.set(SIZE_CONTROL, map, (int) capacity[0]);
        } else if (isTable(copy)) {
            RawObjects.set(THRESHOLD, mapOf(copy), (int) capacity[0]);
        }
        return copy;
    }

    private static boolean isTable(Object container) {
        return container.getClass() == HashMap.class || container.getClass() == HashSet.class;
    }

    /** How many a {@code ConcurrentHashMap} that has none yet will start with. It is 0 for the default, and for all else. */
    private static int plannedBuckets(Object container) {
        return concurrentMapOf(container) instanceof ConcurrentHashMap<?, ?> map
                        && map.isEmpty()
                        && Views.field(map, "table") == null
                ? (Integer) Objects.requireNonNull(RawObjects.get(SIZE_CONTROL, map))
                : 0;
    }

    private static Object concurrentMapOf(Object container) {
        return container instanceof ConcurrentHashMap.KeySetView<?, ?> keys ? keys.getMap() : container;
    }

    private static Object mapOf(Object table) {
        return table instanceof HashMap ? table : Objects.requireNonNull(Views.field(table, "map"));
    }
}
