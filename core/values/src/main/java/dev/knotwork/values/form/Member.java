package dev.knotwork.values.form;

import dev.knotwork.values.raw.FieldAccess;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One instance field of a class that is copied field by field. */
public final class Member {
    public final Field field;
    final Slot slot;

    private final @Nullable FieldAccess direct;

    /** Where the field is in its object, or -1 if reflection is used. */
    private final long offset;

    Member(Field field) {
        this(field, null);
    }

    Member(Field field, @Nullable FieldAccess direct) {
        this.direct = direct;
        this.field = field;
        this.slot = Slot.of(isJdk(field.getDeclaringClass()) ? field.getType() : field.getGenericType());
        this.offset =
                direct != null ? direct.offsetOf(field) : field.trySetAccessible() ? -1 : RawObjects.offset(field);
    }

    public static boolean isJdk(Class<?> type) {
        return type.getClassLoader() == null || type.getClassLoader() == ClassLoader.getPlatformClassLoader();
    }

    /** The class's nearest superclass in the JDK. */
    static Class<?> nearestInJdk(Class<?> type) {
        Class<?> above = type.getSuperclass();
        return isJdk(type) || above == null ? type : nearestInJdk(above);
    }

    /** The instance fields that a class itself declares. Reflection promises no order, so they are sorted. */
    public static List<Field> declaredBy(Class<?> type) {
        return Arrays.stream(type.getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .sorted(Comparator.comparing(Field::getName))
                .toList();
    }

    boolean isNamed(String name) {
        return field.getName().equals(name);
    }

    /** What the field holds before anything is assigned to it. */
    @Nullable
    Object zero() {
        return Array.get(Array.newInstance(field.getType(), 1), 0);
    }

    @Nullable
    Object get(Object owner) {
        if (direct != null) {
            return direct.get(field.getDeclaringClass().cast(owner), offset, field.getType());
        }
        try {
            return offset < 0 ? field.get(owner) : RawObjects.get(owner, offset, field.getType());
        } catch (IllegalAccessException e) {
            throw new LinkageError(field.toString(), e);
        }
    }

    void set(Object owner, @Nullable Object value) {
        if (direct != null) {
            // The casts are all that guards the heap.
            Class<?> type = field.getType();
            direct.set(
                    field.getDeclaringClass().cast(owner), offset, type, type.isPrimitive() ? value : type.cast(value));
            return;
        }
        try {
            if (offset < 0) {
                field.set(owner, value);
            } else {
                RawObjects.put(owner, offset, field.getType(), value);
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError(field.toString(), e);
        }
    }

    @Override
    public String toString() {
        return field.getDeclaringClass().getTypeName() + "." + field.getName();
    }
}
