package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A collection, a map, an entry or an {@code Optional}: its trait, then its parts in the order of iteration. A trait is whatever
 * else decides how it behaves, such as a comparator. A map's parts are its keys and values in turn.
 */
final class ContainerForm extends Form {
    /** Rebuilds a container, and may keep the array. */
    interface Builder {
        Object build(@Nullable Object trait, Object[] parts);
    }

    private static final Class<?> ARRAY_AS_LIST = Arrays.asList().getClass();

    final List<Class<?>> classes;
    private final int width;
    private final boolean unordered;
    private final Function<Object, @Nullable Object> trait;
    private final Builder builder;

    /** The samples show which classes it is for, since most have no public name. */
    ContainerForm(
            Nature nature,
            boolean unordered,
            Function<Object, @Nullable Object> trait,
            Builder builder,
            Object... samples) {
        super(samples[0].getClass(), nature);
        this.classes = Arrays.stream(samples).<Class<?>>map(Object::getClass).toList();
        this.width = samples[0] instanceof Map || samples[0] instanceof Map.Entry ? 2 : 1;
        this.unordered = unordered;
        this.trait = trait;
        this.builder = builder;
    }

    /** For a library's immutable container, whose subclasses all come back as whatever the builder makes. */
    ContainerForm(Class<?> type, Function<Object, @Nullable Object> trait, Builder builder) {
        super(type, Nature.FIXED);
        this.classes = List.of(type);
        this.width = Map.class.isAssignableFrom(type) ? 2 : 1;
        this.unordered = false;
        this.trait = trait;
        this.builder = builder;
    }

    @Override
    void write(Encoder out, Object value, Slot slot) {
        boolean hidesOrder = out.isPortable()
                ? HashTables.isInHashOrder(value)
                : out.values.keying == Keying.IN_ANY_ORDER && out.isLikeness() && HashTables.hasDrawnOrder(value);
        Object described = hidesOrder ? null : trait.apply(value);
        if (out.isOutcome && type == ARRAY_AS_LIST) {
            // Only a store shows the type of its array, and no function may store into an argument.
            Class<?> array = Objects.requireNonNull(Views.backing(value)).getClass();
            described = array == Object[].class ? null : new ScalarForms.ClassName(array);
        }
        if (out.isExact()) {
            Capacities.write(out, value, described);
        }
        Object[] parts = parts(value);
        if (out.isExact()) {
            checkKeys(value, parts);
        }
        if (unordered && out.isExact() && KeptOrder.isSent(out, value, parts, width)) {
            described = KeptOrder.traitFor(parts);
        } else if ((unordered || hidesOrder) && parts.length > width) {
            parts = SideWalks.sort(out, value, parts, width, slot.argument(0));
            if (unordered && out.isExact() && Pairs.isReversed(out, value, parts)) {
                described = true;
            }
        }
        out.writeTrait(described);
        out.writeNumber(parts.length);
        for (int i = 0; i < parts.length; i++) {
            out.write(parts[i], slot.argument(i & (width - 1)));
        }
    }

    /** A copy is filled afresh, and so would find a key that the original has lost. */
    private void checkKeys(Object value, Object[] parts) {
        if ((value instanceof Set || value instanceof Map)
                && !(value instanceof SortedSet || value instanceof SortedMap)) {
            for (int at = 0; at < parts.length; at += width) {
                Object key = parts[at];
                if (key != null
                        && !Forms.isLeaf(key.getClass())
                        && !(value instanceof Map<?, ?> map ? map.containsKey(key) : ((Set<?>) value).contains(key))) {
                    throw refuseChangedKey();
                }
            }
        }
    }

    private Refusal refuseChangedKey() {
        return new Refusal("a key of a " + type.getTypeName() + " in it was changed after it was added, so a copy would"
                + " have it in another place. Remove a key before changing it, and then add it again");
    }

    @Override
    @SuppressWarnings("NullAway") // Parts are null wherever the original held null.
    Object read(Decoder in, Slot slot) {
        Object first = in.read(Slot.ANY);
        Object trait = first instanceof Capacities.Sent ? in.read(Slot.ANY) : first;
        Object[] parts = new Object[in.readCount()];
        for (int i = 0; i < parts.length; i++) {
            parts[i] = in.read(slot.argument(i & (width - 1)));
        }
        if (trait != null
                && in.takesOwnOrders()
                && HashTables.isHashed(type)
                && HashTables.hasDrawnKeys(parts, width)) {
            parts = in.bucketOrder().arrange(parts, width, HashTables.bucketsOf(trait));
        }
        Object built = builder.build(trait, parts);
        int size = switch (built) {
            case Set<?> set -> set.size();
            case Map<?, ?> map -> map.size();
            default -> parts.length / width;
        };
        if (size * width != parts.length) {
            throw new Refusal("a " + type.getTypeName() + " in it has keys that are equal once they are copied");
        }
        if ((built instanceof SortedSet || built instanceof SortedMap) && !HashTables.inOrder(built, parts, width)) {
            throw refuseChangedKey();
        }
        if (in.hasCycles() && (built instanceof Set || built instanceof Map)) {
            in.whenComplete(() -> HashTables.checkLookups(built));
        }
        return first instanceof Capacities.Sent sent ? sent.restore(built) : built;
    }

    @Override
    public @Nullable Object traitOf(Object value) {
        return value instanceof SortedMap || value instanceof SortedSet ? Traits.comparator(value) : null;
    }

    /** The trait that its builder takes. */
    @Nullable
    Object fullTraitOf(Object value) {
        return trait.apply(value);
    }

    /** Only a hash table's trait can change, as it grows. */
    boolean stillHas(@Nullable Object earlier, Object value) {
        return !HashTables.isInHashOrder(value) || Objects.equals(earlier, trait.apply(value));
    }

    @Override
    @SuppressWarnings("NullAway") // Parts are null wherever the original held null.
    Object assemble(@Nullable Object described, @Nullable Object[] parts) {
        Object built = builder.build(described, parts);
        return unordered && !HashTables.inOrder(built, parts, width)
                ? builder.build(KeptOrder.traitFor(parts), parts)
                : built;
    }

    @Override
    public Object[] parts(Object value) {
        return elements(value);
    }

    static Object[] elements(Object value) {
        if (value instanceof Map<?, ?> map) {
            List<Object> parts = new ArrayList<>(2 * map.size());
            map.forEach((key, mapped) -> {
                parts.add(key);
                parts.add(mapped);
            });
            return parts.toArray();
        }
        if (value instanceof Map.Entry<?, ?> entry) {
            return new Object[] {entry.getKey(), entry.getValue()};
        }
        return value instanceof Optional<?> optional ? optional.stream().toArray() : ((Collection<?>) value).toArray();
    }
}
