package dev.knotwork.values.form;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One instance field of a class that is copied field by field. */
final class Member {
    final Field field;
    final Slot slot;

    /** Where the field is in its object, if its module is closed to reflection; or else -1. */
    private final long offset;

    Member(Field field) {
        this.field = field;
        this.slot = Slot.of(isJdk(field.getDeclaringClass()) ? field.getType() : field.getGenericType());
        this.offset = field.trySetAccessible() ? -1 : RawObjects.offset(field);
    }

    static boolean isJdk(Class<?> type) {
        return type.getClassLoader() == null || type.getClassLoader() == ClassLoader.getPlatformClassLoader();
    }

    /** The instance fields that a class itself declares. Reflection promises no order, so they are sorted. */
    static List<Field> declaredBy(Class<?> type) {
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
        try {
            return offset < 0 ? field.get(owner) : RawObjects.get(owner, offset, field.getType());
        } catch (IllegalAccessException e) {
            throw new LinkageError(field.toString(), e);
        }
    }

    void set(Object owner, @Nullable Object value) {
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
