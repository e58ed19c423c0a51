package dev.knotwork.code.live;

import dev.knotwork.code.heap.Footprints;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** What reflection says of a class. */
final class Fields {
    private static final ClassValue<List<Field>> OF_OBJECTS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                    .flatMap(owner -> declared(owner, false).stream())
                    .toList();
        }
    };

    private static final ClassValue<Boolean> VALUES = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return Enum.class.isAssignableFrom(type) || Footprints.isInert(nameOf(type));
        }
    };

    /** The methods by which a {@link Reading} looks into the JDK's objects. */
    private static final Set<String> READERS =
            Set.of("toArray", "iterator", "size", "entrySet", "getKey", "getValue", "clone");

    private static final ClassValue<Boolean> OVERRIDING = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            try {
                return Arrays.stream(type.getMethods())
                        .filter(method -> isBundled(method.getDeclaringClass()))
                        .map(Method::getName)
                        .anyMatch(name -> READERS.contains(name)
                                || (name.equals("toString") && Number.class.isAssignableFrom(type)));
            } catch (LinkageError _) {
                return true;
            }
        }
    };

    private Fields() {}

    /** Whether reading its content would run the program's own code. */
    static boolean overridesReading(Class<?> type) {
        return isBundled(type) && OVERRIDING.get(type);
    }

    /** Whether it is from {@code Collections.synchronizedList}, {@code nCopies} or their kin, which hold no more than their final fields. */
    static boolean isWrapper(Object container) {
        return container.getClass().getName().startsWith("java.util.Collections$");
    }

    /** The instance fields, inherited ones included. */
    static List<Field> of(Object object) {
        return OF_OBJECTS.get(object.getClass());
    }

    static List<Field> declared(Class<?> owner, boolean statics) {
        try {
            return Arrays.stream(owner.getDeclaredFields())
                    .filter(field -> Modifier.isStatic(field.getModifiers()) == statics)
                    .toList();
        } catch (LinkageError _) {
            return List.of(); // A field's type is in an optional library that is absent.
        }
    }

    /** Whether it is the bundle's, as opposed to the JDK's or Knotwork's. */
    static boolean isBundled(Class<?> type) {
        return !type.getModule().isNamed() && !Objects.equals(type.getClassLoader(), Fields.class.getClassLoader());
    }

    static String nameOf(Class<?> type) {
        return type.getName().replace('.', '/');
    }

    static boolean isFinal(Field field) {
        return Modifier.isFinal(field.getModifiers());
    }

    /** Whether it is a string, a number, a date, an enum's constant or the like, for which an equal one can stand. */
    static boolean isValue(Object object) {
        return VALUES.get(object.getClass());
    }

    /** Whether it is the result of {@code List.of} or its kin. */
    static boolean isFrozen(Object container) {
        return container.getClass().getName().startsWith("java.util.ImmutableCollections");
    }
}
