package dev.knotwork.guard.runtime;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.time.Instant;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What the patched JDK and a program's classes call where they read a clock or draw by chance. Only a worker takes notice.
 * It is used from the JVM's first steps, so it has no initializer.
 */
public final class Readings {
    public interface Judge {
        /** These two return, or else fail the call. */
        void clock();

        void chance();

        /** See {@link Readings#inLog}. */
        void inLog(@Nullable Object part);

        /** Whether this thread's call may save the state of a generator that has no seed. */
        boolean mayKeep(Object generator);
    }

    private static @Nullable Judge judge;

    /** Where a {@code Random} holds its state. */
    private static long stateOffset;

    private Readings() {}

    /** Call it before any of a program's code has run. */
    public static void install(Judge only) {
        stateOffset = Vm.objectFieldOffset(Random.class, "seed");
        judge = only;
    }

    public static void clock() {
        Judge installed = judge;
        if (installed != null) {
            installed.clock();
        }
    }

    public static void chance() {
        Judge installed = judge;
        if (installed != null && !Scope.isReadingAgain()) {
            installed.chance();
        }
    }

    /** Does the work of {@code nextBytes} as one draw, if nobody could tell, and returns whether it has. */
    public static boolean fills(Object generator, byte[] bytes) {
        boolean fills = judge != null && generator.getClass() == Random.class && Marks.isUnseeded(stateOf(generator));
        if (fills) {
            chance();
            ThreadLocalRandom.current().nextBytes(bytes);
        }
        return fills;
    }

    /**
     * Code has made or fetched a handler, a formatter or the like, or names the stream to which one is to write.
     *
     * @param part one of those, an array or a map of them, or any string if it is taking lines out of an appender
     */
    public static void inLog(@Nullable Object part) {
        Judge installed = judge;
        if (installed != null) {
            installed.inLog(part);
        }
    }

    /** A generator has seeded itself. */
    public static void unseeded(Object generator) {
        if (judge != null) {
            Marks.setUnseeded(stateOf(generator), true);
        }
    }

    /** A generator is about to be given a seed, after which its steps are changes. */
    public static void seeding(Object generator) {
        if (judge != null && Marks.isUnseeded(stateOf(generator))) {
            Rules.setting(generator);
            Marks.setUnseeded(stateOf(generator), false);
        }
    }

    /** A generator is about to give a number, or a copy of its state. */
    public static void drawing(Object generator) {
        if (judge != null && Marks.isUnseeded(stateOf(generator))) {
            chance();
        }
    }

    /** Whether it is a generator with no seed that an ordinary function has made. A copy would count as seeded. */
    public static boolean mustNotBeCopied(Object object) {
        Judge installed = judge;
        return installed != null && Marks.isUnseeded(object) && Marks.state(object) == 0 && !installed.mayKeep(object);
    }

    /** Anybody may write to what has the mark, which must not extend to the fields that a subclass adds. */
    private static Object stateOf(Object generator) {
        Object state = generator instanceof Random ? Vm.getReference(generator, stateOffset) : null;
        return state == null ? generator : state;
    }

    /**
     * The handle to use for a method. Three methods cannot report for themselves: the JVM has its own code for the two
     * clocks, and the JDK and Knotwork use the third all the time.
     *
     * @param asker the class of the lookup
     */
    public static MethodHandle watched(MethodHandle handle, Class<?> owner, String name, Class<?> asker)
            throws ReflectiveOperationException {
        boolean isReading = owner == System.class
                ? name.equals("nanoTime") || name.equals("currentTimeMillis")
                : owner == ThreadLocalRandom.class && name.equals("current");
        Judge installed = judge;
        return isReading
                        && installed != null
                        && asker.getClassLoader() != installed.getClass().getClassLoader()
                ? MethodHandles.lookup().findStatic(Readings.class, name, handle.type())
                : handle;
    }

    /** These three stand in for their namesakes in a handle. */
    public static long nanoTime() {
        clock();
        return System.nanoTime();
    }

    public static long currentTimeMillis() {
        clock();
        return System.currentTimeMillis();
    }

    public static ThreadLocalRandom current() {
        chance();
        return ThreadLocalRandom.current();
    }

    /** Stands in for {@code Instant.now} where that goes only to a log. What the JDK reads for itself is allowed. */
    public static Instant now() {
        return Instant.now();
    }
}
