package dev.knotwork.values;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * How a thread that may be the program's waits for a future: it only parks. In a {@code ForkJoinPool}, the future's own
 * {@code join} and {@code get} run the pool's other tasks inside the caller's locks, and add threads to the pool.
 */
public final class Parking {
    private Parking() {}

    /** Returns and throws as {@link CompletableFuture#join} does. */
    public static <T extends @Nullable Object> T join(CompletableFuture<T> future) {
        while (!future.isDone()) {
            awaitDespiteInterrupts(future, Long.MAX_VALUE);
        }
        return future.join();
    }

    /** Waits for at most so long, and returns whether it is done. An interrupt does not end the wait, and stays pending. */
    public static boolean awaitDespiteInterrupts(CompletableFuture<?> future, long millis) {
        long start = System.nanoTime();
        boolean interrupted = false;
        for (long left = millis; left > 0 && !future.isDone(); ) {
            try {
                await(future, left);
                break;
            } catch (InterruptedException _) {
                interrupted = true;
                left = millis == Long.MAX_VALUE
                        ? millis
                        : millis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
        return future.isDone();
    }

    /** Waits until it is done, in any way. */
    public static void await(CompletableFuture<?> future) throws InterruptedException {
        await(future, Long.MAX_VALUE);
    }

    /** The same for at most so long. */
    public static void await(CompletableFuture<?> future, long millis) throws InterruptedException {
        if (future.isDone()) {
            return;
        }
        Thread waiter = Thread.currentThread();
        // Completing this takes the waiter off the future's list again.
        CompletableFuture<Boolean> left = new CompletableFuture<>();
        var _ = CompletableFuture.anyOf(future, left).whenComplete((_, _) -> {
            if (!left.isDone()) {
                LockSupport.unpark(waiter);
            }
        });
        try {
            long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
            for (long nanos; !future.isDone() && (nanos = deadline - System.nanoTime()) > 0; ) {
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                } else if (millis == Long.MAX_VALUE) {
                    LockSupport.park(future);
                } else {
                    LockSupport.parkNanos(future, nanos);
                }
            }
        } finally {
            left.complete(true);
        }
    }
}
