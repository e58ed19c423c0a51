package dev.knotwork.guard.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The threads that programs start, and a way to end them. A library's timer or pool would otherwise keep its version of
 * the program in memory for good.
 *
 * <p>Java cannot stop a thread, and an interrupt is not enough: a pool's thread waits again, and many loops ignore it. But
 * an idle thread is in a wait. So the patched JDK asks here before it parks and before it makes an
 * {@code InterruptedException}, and a thread that is to end gets an {@code Error} instead. It cannot start another thread
 * either, as a pool would to replace it.
 */
public final class ProgramThreads {
    private static final Map<Thread, ClassLoader> OWNERS = new ConcurrentHashMap<>();
    private static final Map<Thread, Boolean> ENDING = new ConcurrentHashMap<>();

    private static final String TIMER = "java.util.TimerThread";

    /** An initializer, and what makes the default group of asynchronous sockets. */
    private static final Set<String> SETTING_UP = Set.of("<clinit>", "defaultEventPort");

    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private static final int LEAST_PURGE = 64;
    private static volatile int purgeAt = LEAST_PURGE;

    /** Threads are started and parked while the JVM boots, when this class cannot be initialized yet. */
    public static final class Hooks {
        private static volatile boolean tracking;
        private static volatile boolean anyEnding;

        private Hooks() {}

        public static void starting(Thread thread) {
            if (tracking) {
                waiting();
                SharedThreads.beforeTaskOf(thread);
                note(thread);
            }
        }

        public static void running(Thread thread) {
            if (tracking) {
                SharedThreads.beforeTaskOf(thread);
            }
        }

        public static void waiting() {
            if (anyEnding && ENDING.containsKey(Thread.currentThread())) {
                throw new Error("This thread's program has been unloaded.");
            }
        }
    }

    private ProgramThreads() {}

    /** Call it before any program runs. */
    public static void track() {
        Hooks.tracking = true;
    }

    private static void note(Thread thread) {
        Thread starter = Thread.currentThread();
        boolean fromProgram = starter.getContextClassLoader() instanceof GuardedLoader || OWNERS.containsKey(starter);
        if (!fromProgram || servesWholeJvm(thread) || isSettingUpJdk()) {
            return;
        }
        ClassLoader owner = ProgramLoaders.ofCaller();
        owner = owner != null ? owner : OWNERS.get(starter);
        if (owner != null) {
            if (OWNERS.size() >= purgeAt) {
                purge();
            }
            OWNERS.put(thread, owner);
            TaskOwners.starting(thread);
        }
    }

    private static boolean servesWholeJvm(Thread thread) {
        if (thread instanceof ForkJoinWorkerThread worker) {
            return worker.getPool() == ForkJoinPool.commonPool()
                    || thread.getClass().getName().startsWith("jdk.");
        }
        return thread.getClass().getClassLoader() == null
                && thread.getClass() != Thread.class
                && !thread.isVirtual()
                && !thread.getClass().getName().equals(TIMER);
    }

    /** The JDK starts some threads for all programs when the first needs them, such as those that poll sockets. */
    private static boolean isSettingUpJdk() {
        return STACK.walk(frames -> frames.takeWhile(
                        frame -> frame.getDeclaringClass().getModule().isNamed()
                                || frame.getDeclaringClass().getClassLoader() == null)
                .anyMatch(frame -> SETTING_UP.contains(frame.getMethodName())));
    }

    private static void purge() {
        OWNERS.keySet().removeIf(thread -> thread.getState() == Thread.State.TERMINATED);
        purgeAt = Math.max(LEAST_PURGE, 2 * OWNERS.size());
    }

    /** Whether a thread other than its calls' own may be at work for a program. One that is parked for something is not. */
    public static boolean mayBeBusy(ClassLoader program) {
        return hasAny(program, ProgramThreads::isBusy);
    }

    /** The same, but a {@code Timer} between its tasks is as idle as a pool between its own. */
    public static boolean mayBeBusyBesidesTimers(ClassLoader program) {
        return hasAny(program, thread -> isBusy(thread) && !isIdleTimer(thread));
    }

    /** Whether a thread that a program has started is still alive. */
    public static boolean anyIsAlive(ClassLoader program) {
        return OWNERS.entrySet().stream()
                .anyMatch(entry -> entry.getValue() == program && entry.getKey().isAlive());
    }

    /** Those of all programs' threads, and of the common pool's, that are at work. */
    static Stream<Thread> busy() {
        ThreadGroup root = Thread.currentThread().getThreadGroup();
        while (root.getParent() != null) {
            root = root.getParent();
        }
        Thread[] all = new Thread[2 * root.activeCount()];
        Stream<Thread> common = Arrays.stream(all, 0, root.enumerate(all))
                .filter(thread ->
                        thread instanceof ForkJoinWorkerThread worker && worker.getPool() == ForkJoinPool.commonPool());
        return Stream.concat(OWNERS.keySet().stream(), common).filter(thread -> isBusy(thread) && !isIdleTimer(thread));
    }

    private static boolean isIdleTimer(Thread thread) {
        return thread.getClass().getName().equals(TIMER)
                && Arrays.stream(thread.getStackTrace())
                        .map(StackTraceElement::getClassName)
                        .allMatch(name -> name.equals(TIMER) || name.equals(Object.class.getName()));
    }

    private static boolean hasAny(ClassLoader program, Predicate<Thread> isBusy) {
        return !ForkJoinPool.commonPool().isQuiescent()
                || OWNERS.entrySet().stream()
                        .anyMatch(entry -> entry.getValue() == program && isBusy.test(entry.getKey()));
    }

    /** A thread with no blocker sleeps, or waits for I/O. */
    private static boolean isBusy(Thread thread) {
        Thread.State state = thread.getState();
        boolean waits = state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING;
        return waits
                ? LockSupport.getBlocker(thread) == null && (thread.isVirtual() || state != Thread.State.WAITING)
                : thread.isAlive();
    }

    /** Has each thread of a program end at its next wait, and returns those that have not ended yet. It may be repeated. */
    public static synchronized List<Thread> end(ClassLoader program) {
        purge();
        List<Thread> alive = new ArrayList<>();
        OWNERS.forEach((thread, owner) -> {
            if (owner == program && thread.isAlive()) {
                alive.add(thread);
                ENDING.put(thread, true);
            }
        });
        OWNERS.entrySet().removeIf(entry -> entry.getValue() == program && !ENDING.containsKey(entry.getKey()));
        ENDING.keySet().removeIf(thread -> !thread.isAlive());
        Hooks.anyEnding = !ENDING.isEmpty();
        for (Thread thread : alive) {
            thread.setUncaughtExceptionHandler((_, _) -> {});
            thread.interrupt();
        }
        return alive;
    }
}
