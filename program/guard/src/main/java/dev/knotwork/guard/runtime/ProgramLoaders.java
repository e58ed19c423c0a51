package dev.knotwork.guard.runtime;

import java.lang.invoke.MethodHandles;
import java.util.Iterator;
import java.util.ResourceBundle;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.ForkJoinWorkerThread;
import org.jspecify.annotations.Nullable;

/**
 * Gives a program its own loader wherever {@code java -jar} would give it the system loader.
 *
 * <p>One JVM holds Knotwork and many programs, and they share the common pool's threads, so neither the JVM nor a thread
 * says whose loader is meant. The stack does. The patched JDK passes each answer of {@code getSystemClassLoader} and
 * {@code getContextClassLoader} through here, and the nearest caller outside the JDK decides.
 */
public final class ProgramLoaders {
    /** Null until the first program is loaded, so that nothing more runs while the JVM boots. */
    private static volatile @Nullable Installed installed;

    private record Installed(ClassLoader system, StackWalker walker) {}

    private ProgramLoaders() {}

    /** Call it before a program's code first runs. */
    public static void install() {
        if (installed == null) {
            installed = new Installed(
                    ClassLoader.getSystemClassLoader(),
                    StackWalker.getInstance(Set.of(
                            StackWalker.Option.RETAIN_CLASS_REFERENCE,
                            StackWalker.Option.SHOW_HIDDEN_FRAMES,
                            StackWalker.Option.DROP_METHOD_INFO)));
        }
    }

    public static ClassLoader system(ClassLoader real) {
        Installed known = installed;
        ClassLoader program = known == null ? null : known.walker.walk(frames -> find(frames.iterator(), true));
        return program == null ? real : program;
    }

    /** A pool's thread may have been left with another program's loader. Plain and virtual threads got theirs right. */
    public static @Nullable ClassLoader context(@Nullable ClassLoader real, Thread thread) {
        Installed known = installed;
        if (known == null
                || thread.isVirtual()
                || thread.getClass() == Thread.class
                || thread != Thread.currentThread()
                || !(real == known.system
                        || (thread instanceof ForkJoinWorkerThread && real instanceof GuardedLoader))) {
            return real;
        }
        ClassLoader program = ofCaller();
        return program == null ? real : program;
    }

    /** The loader of the nearest caller outside the JDK, if that is a program's. */
    static @Nullable ClassLoader ofCaller() {
        Installed known = installed;
        return known == null ? null : known.walker.walk(frames -> find(frames.iterator(), false));
    }

    /** Whether the program's authors wrote the nearest caller of a class, apart from {@code System}. */
    static boolean isCalledByAuthors(Class<?> called) {
        Installed known = installed;
        return known != null
                && known.walker.walk(frames -> frames.<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                        .dropWhile(type -> type != called)
                        .filter(type -> type != called && type != System.class && !passesOn(type))
                        .limit(1)
                        .anyMatch(type -> Layout.of(type).author == Layout.Author.PROGRAM));
    }

    /** Like {@link #ofCaller} for a class that is being defined, unless the JDK has generated that for its own use. */
    static @Nullable ClassLoader ofDefiner() {
        Installed known = installed;
        return known == null
                ? null
                : known.walker.walk(frames -> find(
                        frames.takeWhile(frame -> !isLinking(frame.getDeclaringClass()))
                                .iterator(),
                        false));
    }

    private static boolean isLinking(Class<?> type) {
        return type.getPackageName().equals("java.lang.runtime")
                || type.getPackageName().startsWith("jdk.internal.foreign");
    }

    /**
     * What the JDK finds through the system loader for its own use, such as charsets and file systems, it keeps for the
     * whole JVM. That is right where {@code main} runs, but on a worker it would reach every other program.
     */
    private static @Nullable ClassLoader find(Iterator<StackWalker.StackFrame> frames, boolean system) {
        boolean forWholeJvm = false;
        while (frames.hasNext()) {
            Class<?> caller = frames.next().getDeclaringClass();
            ClassLoader loader = caller.getClassLoader();
            if (loader == null || loader == ClassLoader.getPlatformClassLoader()) {
                forWholeJvm |= system && !passesOn(caller);
                continue;
            }
            for (; loader != null; loader = loader.getParent()) {
                if (loader instanceof GuardedLoader program) {
                    return forWholeJvm && program.staticState().place == StaticState.Place.WORKER ? null : loader;
                }
            }
            return null;
        }
        return null;
    }

    /** Whether a class of the JDK asks only on behalf of its caller. */
    private static boolean passesOn(Class<?> type) {
        String name = type.getPackageName();
        return type == ProgramLoaders.class
                || type == Class.class
                || type.getName().startsWith("java.lang.Thread")
                || type.getName().endsWith("VirtualThread")
                || type.getNestHost() == ServiceLoader.class
                || type.getNestHost() == ResourceBundle.class
                || ClassLoader.class.isAssignableFrom(type)
                // A lookup asks in order to keep for good whatever the system loader has defined.
                || (name.equals("java.lang.invoke") && type != MethodHandles.Lookup.class)
                || name.endsWith(".reflect");
    }
}
