package dev.knotwork.code.reach;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;

/** Says from declarations alone whether a value may be or hold an object of some class. */
public final class DeclaredTypes {
    private final Class<?> sought;
    private final Set<Type> seen = new HashSet<>();

    private DeclaredTypes(Class<?> sought) {
        this.sought = sought;
    }

    public static boolean mayLeadTo(Type declared, Class<?> sought) {
        try {
            return new DeclaredTypes(sought).leads(declared);
        } catch (LinkageError | TypeNotPresentException _) {
            return true;
        }
    }

    private boolean leads(Type declared) {
        return seen.add(declared)
                && switch (declared) {
                    case Class<?> type ->
                        type.isAssignableFrom(sought)
                                || (sought != Object.class && sought.isAssignableFrom(type))
                                || holds(type);
                    case ParameterizedType generic
                    when generic.getRawType() instanceof Class<?> raw ->
                        raw.getModule().isNamed()
                                ? raw.isAssignableFrom(sought)
                                        || Comparator.class.isAssignableFrom(sought)
                                        || Arrays.stream(generic.getActualTypeArguments())
                                                .anyMatch(this::leads)
                                : leads(raw);
                    case GenericArrayType array -> sought.isArray() || leads(array.getGenericComponentType());
                    case WildcardType wildcard -> leads(wildcard.getUpperBounds()[0]);
                    default -> true;
                };
    }

    private boolean holds(Class<?> type) {
        if (type.isArray()) {
            return leads(type.componentType());
        }
        if (type.getModule().isNamed()) {
            return type.getTypeParameters().length > 0;
        }
        if (type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).anyMatch(this::leads)
                : !Modifier.isFinal(type.getModifiers())) {
            return true;
        }
        for (Class<?> owner = type; owner != null && !owner.getModule().isNamed(); owner = owner.getSuperclass()) {
            if (Arrays.stream(owner.getDeclaredFields())
                    .anyMatch(field -> !Modifier.isStatic(field.getModifiers()) && leads(field.getGenericType()))) {
                return true;
            }
        }
        return false;
    }
}
