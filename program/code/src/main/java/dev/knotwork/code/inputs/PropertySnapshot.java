package dev.knotwork.code.inputs;

import dev.knotwork.values.form.Inspection;
import java.lang.invoke.MethodHandle;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of the hash table behind some properties, as they were at one moment. The JDK keeps no count of changes, and to look
 * up every name takes microseconds. But if each node is in its place with its value, and there are no others, then nothing has
 * changed. See journal/the-clients-consumer.md.
 */
@SuppressWarnings("ReferenceEquality") // Any new value is another object.
final class PropertySnapshot {
    /** Stands for the bin of a node that follows another. */
    private static final int CHAINED = -1;

    static final BooleanSupplier NEVER = () -> false;

    private interface Maker {
        BooleanSupplier make() throws Throwable;
    }

    private static final class Internals {
        static final MethodHandle MAP;
        static final MethodHandle TABLE;
        static final MethodHandle NEXT;
        static final MethodHandle SECURITY = Inspection.staticGetter(Security.class, "props", Properties.class);
        static final Class<?> NODE;

        static {
            try {
                NODE = Class.forName(ConcurrentHashMap.class.getName() + "$Node");
                MAP = Inspection.getter(Properties.class.getDeclaredField("map"));
                TABLE = Inspection.getter(ConcurrentHashMap.class.getDeclaredField("table"));
                NEXT = Inspection.getter(NODE.getDeclaredField("next"));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("This JDK keeps its properties in another way", e);
            }
        }
    }

    private final ConcurrentHashMap<?, ?> map;
    private final @Nullable Object[] table;
    private final Map.Entry<?, ?>[] nodes;
    private final int[] bins;
    private final Object[] values;

    private PropertySnapshot(Properties properties) throws Throwable {
        map = (ConcurrentHashMap<?, ?>) Internals.MAP.invoke(properties);
        table = Objects.requireNonNull((Object[]) Internals.TABLE.invoke(map));
        List<Map.Entry<?, ?>> found = new ArrayList<>();
        List<Integer> places = new ArrayList<>();
        for (int bin = 0; bin < table.length; bin++) {
            int place = bin;
            for (Object node = table[bin]; node != null; node = Internals.NEXT.invoke(node), place = CHAINED) {
                if (node.getClass() != Internals.NODE) {
                    throw new IllegalStateException("A bin is a tree, or is being moved");
                }
                found.add((Map.Entry<?, ?>) node);
                places.add(place);
            }
        }
        nodes = found.toArray(Map.Entry<?, ?>[]::new);
        bins = places.stream().mapToInt(Integer::intValue).toArray();
        values = found.stream().map(Map.Entry::getValue).toArray();
    }

    /** The same as {@link #of} for the system's properties and the security properties together. */
    static BooleanSupplier ofThisProcess() {
        Properties system = System.getProperties();
        BooleanSupplier ofSystem = of(system);
        // These are of a subclass, which reads as any other.
        BooleanSupplier ofSecurity =
                orNever(() -> new PropertySnapshot((Properties) Internals.SECURITY.invoke())::holds);
        return () -> System.getProperties() == system && ofSystem.getAsBoolean() && ofSecurity.getAsBoolean();
    }

    /**
     * A test that holds only while some properties are what they are now. It may also fail when they are, and it never holds where
     * their table cannot be read.
     */
    static BooleanSupplier of(Properties properties) {
        return properties.getClass() == Properties.class
                ? orNever(() -> new PropertySnapshot(properties)::holds)
                : NEVER;
    }

    private static BooleanSupplier orNever(Maker maker) {
        try {
            return Inspection.isAvailable() ? maker.make() : NEVER;
        } catch (VirtualMachineError exhausted) {
            throw exhausted;
        } catch (Throwable _) {
            return NEVER;
        }
    }

    private boolean holds() {
        try {
            // Each read of a value is volatile, so fields would be read again for every node.
            Map.Entry<?, ?>[] nodes = this.nodes;
            @Nullable Object[] table = this.table;
            Object[] values = this.values;
            int[] bins = this.bins;
            Object before = null;
            for (int i = 0; i < nodes.length; i++) {
                Object there = bins[i] == CHAINED ? (Object) Internals.NEXT.invokeExact(before) : table[bins[i]];
                if (there != nodes[i] || nodes[i].getValue() != values[i]) {
                    return false;
                }
                before = there;
            }
            return map.size() == nodes.length && (Object) Internals.TABLE.invokeExact((Object) map) == table;
        } catch (RuntimeException | Error unchecked) {
            throw unchecked;
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
    }
}
