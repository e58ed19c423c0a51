package dev.knotwork.worker.restart;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a broken worker with a fresh JVM under the same process id, or a function that is called with many arguments
 * could end every worker.
 *
 * <p>A call may crash or halt the JVM. Or it may fill the heap, and the error then goes to whichever thread allocates
 * next. If that one was in the worker's own code, its state cannot be trusted. All is made ready beforehand, since by
 * then there is no memory, and the thread that was hit may have no stack.
 */
public final class Restart {
    /** The exit status after running out of memory. */
    public static final int EXHAUSTED = 71;

    private static final long POLL_NANOS = 100_000_000;
    private static final int HALT_STATUS = 70;

    /** A cause that is no fault, and is not reported as one. */
    @SuppressWarnings("StaticAssignmentOfThrowable")
    public static final Error PLANNED = new Error();

    /** What broke the worker. Setting it takes neither memory nor stack. */
    public static volatile @Nullable Throwable cause;

    private static @Nullable Relaunch relaunch;
    private static boolean allowed;
    private static boolean forgone;

    private Restart() {}

    /** Reports what ended a thread that the worker cannot do without. */
    @SuppressWarnings("StaticAssignmentOfThrowable")
    public static void after(Throwable failure) {
        cause = failure;
    }

    /** Says that this process is one worker and nothing else. Without this, it ends when its JVM does. */
    public static synchronized void allow() {
        allowed = true;
    }

    /** The worker is meant to end. However its JVM now does, the process ends too, with this status. */
    public static synchronized void forgo(int status) {
        forgone = true;
        if (relaunch != null) {
            relaunch.cancel(status);
        }
    }

    /** Builds such a thread. */
    public static Thread.Builder.OfPlatform essential(String name) {
        return Thread.ofPlatform().name(name).daemon().uncaughtExceptionHandler((_, failure) -> after(failure));
    }

    /** A child process does without this: it just ends, and its parent draws the conclusions. */
    public static synchronized void whenTheJvmEnds(MemorySegment lastWords) {
        try {
            relaunch = allowed && !forgone ? new Relaunch(lastWords) : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The text that the JVM before this one passed on. */
    public static String lastWords() {
        return System.getenv().getOrDefault(Relaunch.LAST_WORDS, "");
    }

    /** Starts the thread that halts the JVM once it is broken. */
    public static void standBy() {
        Runtime runtime = Runtime.getRuntime();
        // Halting loads classes, and this does it while there is memory.
        runtime.removeShutdownHook(Thread.currentThread());
        Thread.ofPlatform().name("restart").daemon().start(() -> {
            // A rehearsal, since the first use of a class's name takes memory.
            int status = statusOf(new OutOfMemoryError());
            try {
                Throwable failure;
                while ((failure = cause) == null) {
                    LockSupport.parkNanos(POLL_NANOS);
                }
                status = statusOf(failure);
                if (status == HALT_STATUS) {
                    forgo(status);
                }
                if (failure == PLANNED) {
                    blameNobody();
                } else {
                    describe(failure);
                }
            } finally {
                runtime.halt(status);
            }
        });
    }

    private static synchronized void blameNobody() {
        if (relaunch != null) {
            relaunch.omitLastWords();
        }
    }

    /** An exception is a fault in the worker, and ends it. An error is taken for exhaustion. */
    private static int statusOf(Throwable failure) {
        return failure instanceof Error ? EXHAUSTED : HALT_STATUS;
    }

    @SuppressWarnings("CatchAndPrintStackTrace")
    private static void describe(Throwable failure) {
        try {
            failure.printStackTrace();
        } catch (Throwable _) {
            // There is no memory to do it in.
        }
    }
}
