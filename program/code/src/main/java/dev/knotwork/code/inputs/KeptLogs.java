package dev.knotwork.code.inputs;

import java.io.FileOutputStream;
import java.io.OutputStream;
import java.io.Writer;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.text.Format;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A logger may read the clock because nothing flows back from it. So a function may not give it a place in memory for its lines.
 * What an initializer makes is left to the write barrier.
 */
final class KeptLogs {
    private KeptLogs() {}

    /** @param part see {@code Readings.inLog} */
    static void check(@Nullable Object part) {
        switch (part) {
            case null -> {}
            case Object[] parts -> {
                for (Object each : parts) { // A stream's frames would hide who asks.
                    check(each);
                }
            }
            case Map<?, ?> parts -> check(parts.values().toArray());
            case List<?> parts -> check(parts.toArray());
            case Enumeration<?> parts -> check(Collections.list(parts));
            case Iterator<?> parts -> {
                while (parts.hasNext()) {
                    check(parts.next());
                }
            }
            case String _ -> refuse("takes a log's lines back from an appender", true);
            default -> {
                if (mayKeepLines(part)) {
                    refuse("has a " + nameOf(part) + " in a log, which can keep its lines in memory", false);
                }
            }
        }
    }

    private static void refuse(String deed, boolean evenInInitializer) {
        Asker asker = Asker.find();
        if (asker != null && asker.own() && (evenInInitializer || asker.party() != Party.INITIALIZER)) {
            var _ = asker.machine()
                    .outside
                    .use(
                            asker,
                            Use.CLOCK,
                            deed + ", and so reads the clock (collect such lines in a list, with no logger)");
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean mayKeepLines(Object part) {
        if (part instanceof OutputStream || part instanceof Writer) {
            return part != System.out && part != System.err && !(part instanceof FileOutputStream);
        }
        return Stream.<Class<?>>iterate(part.getClass(), Objects::nonNull, Class::getSuperclass)
                .filter(type -> !Asker.isLogger(type.getName()))
                .flatMap(type -> Stream.of(type.getDeclaredFields()))
                .anyMatch(KeptLogs::canBeFilled);
    }

    private static boolean canBeFilled(Field field) {
        Class<?> type = field.getType();
        boolean isFixed = type.isPrimitive()
                || type == String.class
                || type.getPackageName().startsWith("java.time")
                || Format.class.isAssignableFrom(type)
                || type.getName().equals("java.util.logging.Level");
        return !Modifier.isStatic(field.getModifiers()) && !(Modifier.isFinal(field.getModifiers()) && isFixed);
    }

    private static String nameOf(Object part) {
        return part.getClass().isHidden() ? "lambda" : part.getClass().getName();
    }
}
