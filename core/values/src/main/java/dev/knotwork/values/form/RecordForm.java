package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.fields.FieldUse;
import dev.knotwork.values.raw.Primitive;
import dev.knotwork.values.raw.RawObjects;
import dev.knotwork.values.raw.RecordMaker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A record, by its fields. Its accessors, {@code equals} and {@code hashCode} play no part. */
public final class RecordForm extends Form {
    /** For an int, a long or a double the first getter returns a long, so that the hot path boxes nothing. */
    private record Component(Slot slot, MethodHandle field, MethodHandle getter, MethodHandle boxingGetter) {}

    private final Component[] components;
    private final RecordMaker maker;
    private final int shape;
    private final boolean mayHoldHash;
    private final boolean mayHoldNan;
    private final Values values;

    /** Whether its components hold no other values. */
    final boolean isFlat;

    /** See {@link PlainData#weightOfPrimitives}. */
    final int weightOfPrimitives;

    /** Null unless it keeps a hash code. */
    final @Nullable StoredHashes hashes;

    /** Null unless other classes give it one. */
    private final @Nullable StoredHashes givenHashes;

    RecordForm(Class<?> type, Forms forms) {
        super(type, forms.isCompared(type) ? Nature.MUTABLE : Nature.FIXED);
        Field[] fields = Arrays.stream(type.getRecordComponents())
                .map(component -> RawObjects.field(type, component.getName()))
                .toArray(Field[]::new);
        components = Arrays.stream(fields).map(RecordForm::component).toArray(Component[]::new);
        values = forms.values();
        mayHoldNan = nature == Nature.FIXED
                && !forms.isReleased()
                && NanHolders.canBeIn(List.of(fields))
                && values.program
                        .findings()
                        .holds(type, "has its own equals", files -> FieldUse.hasOwnEquals(type, files));
        isFlat = nature == Nature.FIXED
                && !mayHoldNan
                && Arrays.stream(components).noneMatch(each -> each.slot.mayHoldParts() || each.slot.type.isArray());
        weightOfPrimitives = nature == Nature.FIXED && !mayHoldNan ? PlainData.weightOfPrimitives(fields) : -1;
        maker = new RecordMaker(type, fields, this::parts);
        shape = layout(type, new HashSet<>()).hashCode();
        boolean mayKeep = !forms.isReleased()
                && Arrays.stream(fields).anyMatch(field -> StoredHashes.mayHashOtherwise(field.getType()));
        StoredHashes stored = mayKeep ? new StoredHashes(this, List.of(fields), forms) : null;
        hashes = stored != null && stored.areKept() ? stored : null;
        givenHashes = stored != null && stored.areGiven() ? stored : null;
        mayHoldHash = hashes == null && StoredHashes.mayHoldIdentityHash(List.of(fields));
    }

    @Override
    boolean equalsOnlyItself(Object value) {
        return mayHoldNan && NanHolders.isOne(parts(value), () -> assemble(null, NanHolders.reboxed(parts(value))));
    }

    @Override
    boolean isTied(Object value) {
        return equalsOnlyItself(value) && NanHolders.canBeKept(values);
    }

    @Override
    void write(Encoder out, Object value, Slot slot) {
        NanHolders.checkKept(this, value, out);
        if (givenHashes != null) {
            givenHashes.checkGiven(out, value);
        }
        if (mayHoldHash && out.isExact()) {
            StoredHashes.checkForIdentityHash(type, parts(value));
        }
        for (Component component : components) {
            Primitive primitive = component.slot.primitive;
            if (primitive == Primitive.INT || primitive == Primitive.LONG) {
                out.writeNumber(bits(component, value));
            } else if (primitive == Primitive.DOUBLE) {
                out.writeFixed(bits(component, value));
            } else {
                out.write(get(component, value), component.slot);
            }
        }
    }

    @Override
    Object read(Decoder in, Slot slot) {
        int before = in.mutablesRead;
        @Nullable Object[] fields = new Object[components.length];
        for (int i = 0; i < fields.length; i++) {
            fields[i] = in.read(components[i].slot);
        }
        return maker.make(fields, in.mutablesRead == before);
    }

    @Override
    public @Nullable Object[] parts(Object value) {
        @Nullable Object[] parts = new Object[components.length];
        for (int i = 0; i < parts.length; i++) {
            parts[i] = get(components[i], value);
        }
        return parts;
    }

    @Override
    Object assemble(@Nullable Object trait, @Nullable Object[] parts) {
        return maker.make(parts, false);
    }

    /** Whether writing one takes no check of its identity or of a hash code. */
    boolean isPlain() {
        return nature == Nature.FIXED && !keepsHashes() && !mayHoldHash && !mayHoldNan;
    }

    @Override
    boolean hasFixedFields() {
        return true;
    }

    List<Slot> slots() {
        return Arrays.stream(components).map(Component::slot).toList();
    }

    List<MethodHandle> getters() {
        return Arrays.stream(components).map(Component::field).toList();
    }

    RecordMaker maker() {
        return maker;
    }

    boolean keepsHashes() {
        return hashes != null || givenHashes != null;
    }

    @Override
    public int shape() {
        return shape;
    }

    /** The names and types of a class's components, and of those of the records among them. */
    static String layout(Type type, Set<Class<?>> seen) {
        StringBuilder text = new StringBuilder(type.getTypeName());
        if (type instanceof ParameterizedType generic) {
            text.append(layout(generic.getRawType(), seen));
            for (Type argument : generic.getActualTypeArguments()) {
                text.append(layout(argument, seen));
            }
        } else if (type instanceof Class<?> array && array.isArray()) {
            text.append(layout(array.componentType(), seen));
        } else if (type instanceof Class<?> record && record.isRecord() && seen.add(record)) {
            for (RecordComponent component : record.getRecordComponents()) {
                text.append(' ').append(component.getName()).append(':');
                text.append(layout(component.getGenericType(), seen));
            }
        }
        return text.append(';').toString();
    }

    private static long bits(Component component, Object record) {
        try {
            return (long) component.getter.invokeExact(record);
        } catch (Throwable e) {
            throw RawObjects.impossible(e);
        }
    }

    private static @Nullable Object get(Component component, Object record) {
        try {
            return component.boxingGetter.invokeExact(record);
        } catch (Throwable e) {
            throw RawObjects.impossible(e);
        }
    }

    private static Component component(Field field) {
        if (!field.trySetAccessible()) {
            throw new Refusal(field.getDeclaringClass().getTypeName() + " is in a module that does not open it");
        }
        return RawObjects.reflect(() -> {
            MethodHandle exact = MethodHandles.lookup().unreflectGetter(field);
            MethodHandle getter = exact;
            MethodHandle boxing = getter.asType(MethodType.methodType(Object.class, Object.class));
            Class<?> type = field.getType();
            if (type == double.class) {
                getter = MethodHandles.filterReturnValue(
                        getter,
                        MethodHandles.lookup()
                                .findStatic(
                                        Double.class, "doubleToRawLongBits", MethodType.methodType(long.class, type)));
            }
            if (type == int.class || type == long.class || type == double.class) {
                getter = getter.asType(MethodType.methodType(long.class, Object.class));
            }
            return new Component(Slot.of(field.getGenericType()), exact, getter, boxing);
        });
    }
}
