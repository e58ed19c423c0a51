package dev.knotwork.code.classfile;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Currency;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;

/** The JDK's classes whose objects are single values that never change. */
public final class Scalars {
    private static final Set<Class<?>> CLASSES = Set.of(
            Boolean.class,
            Character.class,
            Byte.class,
            Short.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class,
            String.class,
            BigDecimal.class,
            BigInteger.class,
            MathContext.class,
            UUID.class,
            Locale.class,
            Currency.class,
            Class.class);

    private Scalars() {}

    public static boolean contains(Class<?> type) {
        return CLASSES.contains(type)
                || (type.getClassLoader() == null && type.getPackageName().equals("java.time"));
    }
}
