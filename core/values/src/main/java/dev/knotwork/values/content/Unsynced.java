package dev.knotwork.values.content;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Content that an encoding names, and that is still on its way to disk. The encoding must not leave the process until it
 * is durable.
 *
 * @param bytes how much of it there is, up to {@link #MOST_BYTES}
 */
public record Unsynced(CompletableFuture<?> durable, int bytes) {
    /** Enough for thousands of small pieces to share a few syncs. More would only wait in a queue, and take memory. */
    public static final int MOST_BYTES = 32 << 20;

    /** Blocks until it is durable, and throws a {@code KnotworkException} if it cannot be stored. */
    public void await() {
        Content.await(durable);
    }

    /** Blocks until a limit in bytes has room for it, and keeps that room until it is stored. */
    public void countAgainst(Semaphore limit) {
        limit.acquireUninterruptibly(bytes);
        var _ = durable.whenComplete((_, _) -> limit.release(bytes));
    }
}
