package dev.knotwork.guard.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;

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
                note(thread);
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
        if (!fromProgram || servesWholeJvm(thread)) {
            return;
        }
        ClassLoader owner = ProgramLoaders.ofCaller();
        owner = owner != null ? owner : OWNERS.get(starter);
        if (owner != null) {
            if (OWNERS.size() >= purgeAt) {
                purge();
            }
            OWNERS.put(thread, owner);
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
                && !thread.getClass().getName().equals("java.util.TimerThread");
    }

    private static void purge() {
        OWNERS.keySet().removeIf(thread -> thread.getState() == Thread.State.TERMINATED);
        purgeAt = Math.max(LEAST_PURGE, 2 * OWNERS.size());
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
