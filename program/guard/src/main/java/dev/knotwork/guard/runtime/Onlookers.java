package dev.knotwork.guard.runtime;

import java.io.FileDescriptor;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;

/**
 * What the program in {@code main} has that could see a file without the thread that made a fork being told: an open or
 * mapped file, another thread, or a process.
 */
public final class Onlookers {
    /** Files are opened and threads started while the JVM boots, so this class itself has no initializer. */
    private static final class Opened {
        static final Set<FileDescriptor> FILES = ConcurrentHashMap.newKeySet();
    }

    private static volatile boolean isWatching;
    private static volatile boolean hasLasting;

    private Onlookers() {}

    /** Call it before the program runs. A worker does not, since a function may read only its own files. */
    public static void watch() {
        isWatching = !isPrograms(); // This loads what the hooks need.
    }

    public static void opened(FileDescriptor file) {
        if (isWatching && isPrograms()) {
            Opened.FILES.removeIf(each -> !each.valid());
            Opened.FILES.add(file);
        }
    }

    /** Comes before one is made whose end is not reported. */
    public static void beforeLasting() {
        if (isWatching && isPrograms()) {
            hasLasting = true;
            isWatching = false;
        }
    }

    public static boolean mayExist() {
        return hasLasting
                || (isWatching
                        && (Opened.FILES.stream().anyMatch(FileDescriptor::valid)
                                || !ForkJoinPool.commonPool().isQuiescent()));
    }

    private static boolean isPrograms() {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(Onlookers::isPrograms);
    }

    /** It loads no class, since a class's jar may be what is being opened. */
    private static boolean isPrograms(Stream<StackWalker.StackFrame> frames) {
        return frames.filter(frame -> !frame.getDeclaringClass().getModule().isNamed()
                        || frame.getMethodName().equals("<clinit>"))
                .limit(1)
                .anyMatch(frame -> frame.getDeclaringClass().getClassLoader() instanceof GuardedLoader);
    }
}
