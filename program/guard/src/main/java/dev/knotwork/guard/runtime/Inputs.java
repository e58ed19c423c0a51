package dev.knotwork.guard.runtime;

import java.lang.reflect.Modifier;
import java.util.Calendar;
import org.jspecify.annotations.Nullable;

/** What the patched JDK calls at an input from the machine. It is used from the JVM's first steps, so it has no initializer. */
public final class Inputs {
    /** The parts of a calendar's day, as a set of fields. */
    public static final int WHOLE_DAY = 1 << Calendar.YEAR | 1 << Calendar.MONTH | 1 << Calendar.DATE;

    private static final int HOURS = 1 << Calendar.AM_PM | 1 << Calendar.HOUR;

    /** The parts of its time of day. */
    public static final int TIME_OF_DAY =
            HOURS | 1 << Calendar.MINUTE | 1 << Calendar.SECOND | 1 << Calendar.MILLISECOND;

    /** Decides what the JDK does. Only a worker has one. */
    public interface Handler {
        /**
         * Returns the answer, or {@code Inputs.class} to let the JDK go on.
         *
         * @param source the ordinal of a {@code guard.inputs.Source}
         */
        @Nullable
        Object report(int source, @Nullable Object first, @Nullable Object second);
    }

    private static @Nullable Handler handler;

    private Inputs() {}

    /** Call it before any of a program's code has run. */
    public static void install(Handler only) {
        handler = only;
    }

    public static @Nullable Object report(int source, @Nullable Object first, @Nullable Object second) {
        Handler installed = handler;
        return installed == null ? Inputs.class : installed.report(source, first, second);
    }

    /** Reports the class of a method that has these modifiers, if that is native. */
    public static void reportIfNative(int source, Class<?> owner, int modifiers) {
        if ((modifiers & Modifier.NATIVE) != 0 && owner.getClassLoader() != null) {
            var _ = report(source, owner, null);
        }
    }

    /** Returns the value that is to take this one's place. */
    public static @Nullable Object replace(int source, @Nullable Object value) {
        Object answer = report(source, value, null);
        return answer == Inputs.class ? value : answer;
    }

    /** The hash code of an enum constant, which is the same in every JVM. */
    public static int hashOf(Object constant) {
        Enum<?> named = (Enum<?>) constant;
        return 31 * named.getDeclaringClass().getName().hashCode()
                + named.name().hashCode();
    }

    /** The hash code of a class, which is that of its name. */
    public static int hashOfClass(Class<?> type) {
        String name = type.getName();
        if (System.out != null) {
            return name.hashCode();
        }
        // The JVM is starting. String.hashCode would now initialize a class too soon, and leave it broken.
        int hash = 0;
        for (int i = 0; i < name.length(); i++) {
            hash = 31 * hash + name.charAt(i);
        }
        return hash;
    }

    /** Those of a calendar's parts on which a field may depend. */
    public static int partsBehind(int parts, int field) {
        return parts & (WHOLE_DAY | (field == Calendar.HOUR_OF_DAY ? HOURS : 1 << field));
    }

    /** The parts of a calendar that are still the clock's once a field has been set. */
    public static int partsAfterSetting(int parts, int field) {
        return parts
                & switch (field) {
                    case Calendar.DAY_OF_YEAR, Calendar.WEEK_OF_YEAR -> 1 << Calendar.YEAR;
                    case Calendar.WEEK_OF_MONTH, Calendar.DAY_OF_WEEK_IN_MONTH -> ~(1 << Calendar.DATE);
                    case Calendar.HOUR_OF_DAY -> ~HOURS;
                    default -> ~(1 << field);
                };
    }
}
