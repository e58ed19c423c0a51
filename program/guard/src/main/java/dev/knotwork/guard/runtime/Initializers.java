package dev.knotwork.guard.runtime;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Which threads are in the initializers of programs' classes. */
public final class Initializers {
    /** A thread, and the outermost class that it is initializing. */
    public record Running(Thread thread, Class<?> type) {}

    private static final Map<Thread, Running> RUNNING = new ConcurrentHashMap<>();

    private Initializers() {}

    static void begin(Class<?> type) {
        Thread thread = Thread.currentThread();
        if (RUNNING.putIfAbsent(thread, new Running(thread, type)) == null
                && type.getClassLoader() instanceof GuardedLoader program) {
            program.staticState().begun.add(type.getName());
        }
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

    /** Using these classes in this order repeats all of a program's initialization so far. */
    public static List<String> history(StaticState program) {
        return List.copyOf(program.begun);
    }

    /** Whether a class's initializer has returned. */
    public static boolean hasFinished(Class<?> type) {
        return !Vm.shouldBeInitialized(type);
    }
}
