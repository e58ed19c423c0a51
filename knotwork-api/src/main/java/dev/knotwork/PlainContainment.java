package dev.knotwork;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What {@link Knotwork#contain} does on one machine. */
final class PlainContainment {
    private static final long LOOK_MILLIS = 10;

    private PlainContainment() {}

    static <T extends @Nullable Object> Contained<T> run(Supplier<? extends T> work) {
        try {
            return new Contained.Value<>(work.get());
        } catch (KnotworkException refusal) {
            throw refusal;
        } catch (StackOverflowError | OutOfMemoryError exhausted) {
            return new Contained.Failure<>(exhausted.getClass().getName());
        } catch (Throwable thrown) {
            if (thrown instanceof Error error && !(error instanceof AssertionError)) {
                throw error;
            }
            String message = thrown.getMessage();
            return new Contained.Failure<>(thrown.getClass().getName() + (message == null ? "" : ": " + message));
        }
    }

    /** Java cannot stop a thread, so one that is over the limit is interrupted and left behind. */
    static <T extends @Nullable Object> Contained<T> run(Supplier<? extends T> work, Duration limit) {
        if (limit.isZero() || limit.isNegative()) {
            throw new IllegalArgumentException("The limit of contain must be positive, and is " + limit);
        }
        FutureTask<Contained<T>> task = new FutureTask<>(() -> run(work));
        Thread thread = new Thread(task, "knotwork-contain");
        thread.setDaemon(true);
        thread.start();
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        boolean interrupted = false;
        try {
            while (true) {
                try {
                    return task.get(LOOK_MILLIS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException running) {
                    Duration used = Duration.ofNanos(threads.getThreadCpuTime(thread.getId()));
                    if (used.compareTo(limit) >= 0 && task.cancel(true)) {
                        return new Contained.Failure<>(TimeoutException.class.getName());
                    }
                } catch (InterruptedException e) {
                    interrupted = true;
                } catch (ExecutionException e) {
                    if (e.getCause() instanceof KnotworkException refusal) {
                        throw refusal;
                    }
                    throw e.getCause() instanceof Error error ? error : new AssertionError(e);
                }
            }
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
