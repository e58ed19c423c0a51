package dev.knotwork.values.form;

import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.Vector;
import org.jspecify.annotations.Nullable;

/**
 * One of the JDK's wrappers or views, as what it wraps and how. What it wraps is written like any other value, so its
 * class, order and bounds are kept without being listed here, and one that is unsupported is refused behind a wrapper
 * too. A few plain holders, such as {@code AtomicLong}, are copied in the same way.
 */
final class ViewForm extends Form {
    private final Member[] members;
    private final Constructor<?> allocator;
    private final boolean wrapper;

    ViewForm(Class<?> type) {
        super(type, type.getName().startsWith("java.util.Collections$Unmodifiable") ? Nature.FIXED : Nature.MUTABLE);
        List<Member> found = new ArrayList<>();
        for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
            Member.declaredBy(owner).stream().filter(ViewForm::isState).forEach(field -> found.add(new Member(field)));
        }
        members = found.toArray(Member[]::new);
        allocator = RawObjects.allocator(type);
        wrapper = type.getName().matches("java.util.Collections.(Unmodifiable|Synchronized|Checked).*");
    }

    /** The JDK's transient fields cache further views, or count changes, except for a few. */
    private static boolean isState(Field field) {
        return Modifier.isTransient(field.getModifiers())
                ? Set.of("m", "s", "queue", "wordsInUse", "isReversed").contains(field.getName())
                : !field.getName().equals("zeroLengthElementArray");
    }

    @Override
    void write(Encoder out, Object value, Slot slot) {
        if (Views.isSubList(type)) {
            List<?> parent = (List<?>) Objects.requireNonNull(Views.backing(value));
            out.write(parent, slot.erased());
            int from = Views.offset(value) - (Views.field(value, "parent") == null ? 0 : Views.offset(parent));
            ScalarForms.numbers(out, from, from + ((List<?>) value).size());
            return;
        }
        if (isOfHashMap()) {
            out.write(Views.backing(value), Slot.ANY);
            out.writeByte(Boolean.TRUE.equals(Views.field(value, "reversed")) ? 1 : 0);
            return;
        }
        out.enter(value);
        @Nullable Object[] held = new Object[members.length];
        for (int i = 0; i < held.length; i++) {
            held[i] = members[i].get(value);
            // A wrapper holds what it wraps once for each of its superclasses.
            int first = 0;
            while (held[first] != held[i]) {
                first++;
            }
            out.writeByte(first);
            if (first == i && members[i].field.getType() == Class.class) {
                out.views().elementType = (Class<?>) held[i];
                out.write(held[i], slotOf(i, slot));
                out.views().elementType = null;
            } else if (first == i) {
                out.write(members[i].isNamed("m") ? mapBehind(value, held[i], out) : held[i], slotOf(i, slot));
            }
        }
        out.leave(value);
    }

    private static @Nullable Object mapBehind(Object view, @Nullable Object whole, Encoder out) {
        return whole != null
                        && out.keepsSplitPoints
                        && out.isExact()
                        && SplitPoints.isDescendingWhole(view, whole)
                        && out.values.program.usesParallelStreams()
                ? whole
                : out.views().contentOf(view, whole);
    }

    @Override
    Object read(Decoder in, Slot slot) {
        if (Views.isSubList(type)) {
            List<?> parent = (List<?>) Objects.requireNonNull(in.read(slot.erased()));
            List<?> range = parent.subList(in.readInt(), in.readInt());
            // A Vector wraps its sub-lists, and that wrapper is written by itself.
            return parent instanceof Vector ? Objects.requireNonNull(Views.backing(range)) : range;
        }
        if (isOfHashMap()) {
            Map<?, ?> map = (Map<?, ?>) Objects.requireNonNull(in.read(Slot.ANY));
            return viewOf(in.readByte() == 0 ? map : ((SequencedMap<?, ?>) map).reversed());
        }
        Object copy = RawObjects.reflect(allocator::newInstance);
        in.enter(copy);
        @Nullable Object[] held = new Object[members.length];
        for (int i = 0; i < held.length; i++) {
            int first = in.readByte();
            held[i] = first == i ? in.read(slotOf(i, slot)) : held[first];
            members[i].set(copy, held[i]);
        }
        in.leave();
        SplitPoints.adoptIfDescendingWhole(copy);
        return copy;
    }

    /** A hash table may come back as a linked one, whose views are of other classes. So the copy is asked for its own. */
    private boolean isOfHashMap() {
        return Collection.class.isAssignableFrom(type)
                && (type.getNestHost() == HashMap.class || type.getNestHost() == LinkedHashMap.class);
    }

    private Collection<?> viewOf(Map<?, ?> map) {
        if (!Set.class.isAssignableFrom(type)) {
            return map.values();
        }
        return type.getName().endsWith("KeySet") ? map.keySet() : map.entrySet();
    }

    /** What a wrapper wraps has the same type arguments as the wrapper. */
    private Slot slotOf(int member, Slot whole) {
        Slot declared = members[member].slot;
        return wrapper
                        && (Collection.class.isAssignableFrom(declared.type)
                                || Map.class.isAssignableFrom(declared.type))
                ? whole.erased()
                : declared;
    }

    /** What its fields hold. */
    @Nullable
    Object[] fieldsOf(Object value) {
        return Arrays.stream(members).map(member -> member.get(value)).toArray();
    }

    /** @param fields as {@link #fieldsOf} gives them */
    @Override
    Object assemble(@Nullable Object trait, @Nullable Object[] fields) {
        Object copy = RawObjects.reflect(allocator::newInstance);
        for (int i = 0; i < fields.length; i++) {
            members[i].set(copy, fields[i]);
        }
        return copy;
    }

    /** What it views can change, and some wrappers have no {@code equals}. */
    @Override
    boolean isTied(Object value) {
        return nature == Nature.FIXED;
    }

    /** A read-only wrapper around a plain container is as fixed as that container's elements. */
    @Override
    public @Nullable Object[] parts(Object value) {
        Object backing = Views.backing(value);
        if (backing == null) {
            return new Object[0];
        }
        boolean plain = type.getNestHost() == Collections.class
                && Forms.builtIn(backing.getClass()) instanceof ContainerForm
                && !(backing instanceof LinkedHashMap
                        && Traits.isAccessOrdered(backing).equals(true));
        return plain ? ContainerForm.elements(backing) : new Object[] {backing};
    }
}
