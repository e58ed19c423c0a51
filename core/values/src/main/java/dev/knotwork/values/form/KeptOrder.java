package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Carries the order of a {@code Set.of} or a {@code Map.of} whose keys do not decide it, because they hash by identity or
 * alike, or because a client's JVM has drawn it. Its parts are then written as they come, and the patched JDK has the copy's iterators follow them.
 */
final class KeptOrder {
    private static final @Nullable Field OF_SETS = orderField(Set.of());
    private static final @Nullable Field OF_MAPS = orderField(Map.of());
    private static final @Nullable Field OF_PAIRS = orderField(Set.of(1, 2));

    static final ClassValue<Boolean> HASHES_BY_IDENTITY = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            try {
                return type.getMethod("hashCode").getDeclaringClass() == Object.class;
            } catch (NoSuchMethodException | LinkageError _) {
                return true;
            }
        }
    };

    private KeptOrder() {}

    /** It is null unless the JDK is patched. */
    private static @Nullable Field orderField(Object sample) {
        try {
            return sample.getClass().getDeclaredField("order");
        } catch (NoSuchFieldException _) {
            return null;
        }
    }

    static boolean isSent(Encoder out, Object table, Object[] parts, int width) {
        if (parts.length <= width) {
            return false;
        }
        Field order = table instanceof Map ? OF_MAPS : OF_SETS;
        if (order == null) {
            // An earlier release's first answers are found by digests that have no such order.
            return out.keepsSplitPoints && out.values.statics.seesDrawnOrders() && !out.values.mayHaveOldAnswers();
        }
        if (parts.length == 2
                ? !Pairs.isForced(parts) && !isSentPair(table)
                : RawObjects.get(order, table) == null && keysDecide(out, parts, width)) {
            return false;
        }
        out.unsettle();
        return out.keepsSplitPoints;
    }

    /** The trait of one whose parts are written as they come. For one of the {@link Pairs}, true has another meaning. */
    static boolean traitFor(@Nullable Object[] parts) {
        return parts.length > 2;
    }

    /** The patched JDK sorts leaves that hash alike by their text. A key's hash code may come of any of its parts. */
    private static boolean keysDecide(Encoder out, Object[] parts, int width) {
        Set<Integer> hashes = new HashSet<>();
        Deque<Object> open = new ArrayDeque<>();
        for (int at = 0; at < parts.length; at += width) {
            if (!isPlain(parts[at])) {
                open.add(parts[at]);
            }
        }
        for (int at = 0; at < parts.length && !open.isEmpty(); at += width) {
            if (!hashes.add(parts[at].hashCode())) {
                return false;
            }
        }
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        while (!open.isEmpty()) {
            Object next = open.removeLast();
            if (HASHES_BY_IDENTITY.get(next.getClass())) {
                return false;
            }
            try {
                if (seen.add(next)) {
                    Arrays.stream(out.forms.bind(next.getClass()).form().parts(next))
                            .filter(Objects::nonNull)
                            .forEach(open::add);
                }
            } catch (Refusal _) {
                return false; // It is inside a constant, which need not be of a supported type.
            }
        }
        return true;
    }

    private static boolean isPlain(Object key) {
        return key instanceof Enum
                || (key instanceof Comparable && key.getClass().getClassLoader() == null);
    }

    static Set<Object> set(@Nullable Object trait, Object[] parts) {
        if (parts.length != 2) {
            return restore(Set.of(parts), trait, parts);
        }
        Set<Object> pair = Pairs.set(trait, parts);
        if (OF_PAIRS != null && Boolean.FALSE.equals(trait)) {
            RawObjects.set(OF_PAIRS, pair, new Object[0]); // Its two fields have the order. This says whose it is.
        }
        return pair;
    }

    private static boolean isSentPair(Object table) {
        return OF_PAIRS != null
                && OF_PAIRS.getDeclaringClass().isInstance(table)
                && RawObjects.get(OF_PAIRS, table) != null;
    }

    static <T> T restore(T copy, @Nullable Object isSent, Object[] parts) {
        Field field = copy instanceof Map ? OF_MAPS : OF_SETS;
        // Keys that are equal once copied make a smaller one, which the reader refuses.
        if (field == null
                || !Boolean.TRUE.equals(isSent)
                || parts.length <= 2
                || ContainerForm.elements(copy).length != parts.length) {
            return copy;
        }
        // An iterator starts in the middle of its table, so a table of numbers first shows the way that it takes.
        Object[] table = new Object[parts.length];
        Arrays.setAll(table, slot -> slot);
        RawObjects.set(field, copy, table);
        Object[] slots = ContainerForm.elements(copy);
        for (int i = 0; i < parts.length; i++) {
            table[(Integer) slots[i]] = parts[i];
        }
        return copy;
    }
}
