package dev.knotwork.guard.runtime;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Which threads are in the initializers of programs' classes. */
public final class Initializers {
    /** A thread, the outermost class that it is initializing, and a number that is lower if it began earlier. */
    public record Running(Thread thread, Class<?> type, long order) {}

    private static final Map<Thread, Running> RUNNING = new ConcurrentHashMap<>();
    private static final AtomicLong BEGUN = new AtomicLong();

    private Initializers() {}

    static void begin(Class<?> type) {
        Thread thread = Thread.currentThread();
        RUNNING.putIfAbsent(thread, new Running(thread, type, BEGUN.incrementAndGet()));
    }

    static void end(Class<?> type) {
        Running outermost = RUNNING.get(Thread.currentThread());
        if (outermost != null && outermost.type == type) {
            RUNNING.remove(outermost.thread);
        }
    }

    public static List<Running> running() {
        return List.copyOf(RUNNING.values());
    }

    /** Whether a class's initializer has returned. */
    public static boolean hasFinished(Class<?> type) {
        return !Vm.shouldBeInitialized(type);
    }
}
