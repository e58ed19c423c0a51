package dev.knotwork.values.form;

import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Currency;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the hash codes that are fixed on workers, and that a client's JVM draws anew: those of enums, classes and currencies. */
public final class DrawnHashes {
    /** The fields from which a class outside the JDK may make its hash code. */
    private static final ClassValue<List<Field>> HASHED = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            try {
                return KeptOrder.HASHES_BY_IDENTITY.get(type)
                        ? List.of()
                        : Stream.<Class<?>>iterate(type, owner -> !Member.isJdk(owner), Class::getSuperclass)
                                .flatMap(owner -> Stream.of(owner.getDeclaredFields()))
                                .filter(field -> !Modifier.isStatic(field.getModifiers())
                                        && !field.getType().isPrimitive()
                                        && field.getType() != String.class
                                        && field.trySetAccessible())
                                .toList();
            } catch (LinkageError _) {
                return List.of(); // The type of a field is in a library that is missing.
            }
        }
    };

    private DrawnHashes() {}

    /** The type of such an object from which this one's hash code may be made, or null if there is none. */
    public static @Nullable Class<?> in(Object hashed) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>(2));
        Deque<Object> open = new ArrayDeque<>(2);
        for (Object next = hashed; next != null; next = open.poll()) {
            if (next instanceof Enum<?> constant) {
                return constant.getDeclaringClass();
            } else if (next instanceof Class || next instanceof Currency) {
                return next.getClass();
            }
            for (Object part : partsOf(next)) {
                if (part != null && seen.add(part)) {
                    open.add(part);
                }
            }
        }
        return null;
    }

    private static Collection<?> partsOf(Object whole) {
        if (whole instanceof Object[] array) {
            return Arrays.asList(array);
        } else if (!Member.isJdk(whole.getClass())) {
            return HASHED.get(whole.getClass()).stream()
                    .<@Nullable Object>map(field -> RawObjects.get(field, whole))
                    .toList();
        }
        return switch (whole) {
            case List<?> list -> list;
            case Set<?> set -> set;
            case Map<?, ?> map -> Arrays.asList(ContainerForm.elements(map));
            case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
            case Optional<?> optional -> optional.stream().toList();
            default -> List.of();
        };
    }
}
