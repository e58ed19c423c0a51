package dev.knotwork.client;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one thread at a time decode a result, since that runs the program's code, which need not be safe for threads.
 * A holder that is stuck loses its turn, because it may want a lock of a thread that waits for another result.
 */
final class DecodingTurn {
    private static final long PATIENCE_MILLIS = 250;

    private @Nullable Thread holder;
    private long checkedAt;
    private boolean wasWaiting;

    <T extends @Nullable Object> T during(Supplier<T> decoding) throws InterruptedException {
        take();
        try {
            return decoding.get();
        } finally {
            release();
        }
    }

    private synchronized void take() throws InterruptedException {
        while (holder != null && !isStuck(holder)) {
            wait(PATIENCE_MILLIS);
        }
        holder = Thread.currentThread();
        checkedAt = System.nanoTime();
        wasWaiting = false;
    }

    /** Whether two checks in a row have found it waiting. */
    private boolean isStuck(Thread thread) {
        long now = System.nanoTime();
        if (now - checkedAt < TimeUnit.MILLISECONDS.toNanos(PATIENCE_MILLIS)) {
            return false;
        }
        boolean waitedBefore = wasWaiting;
        checkedAt = now;
        wasWaiting = thread.getState() != Thread.State.RUNNABLE;
        return waitedBefore && wasWaiting;
    }

    private synchronized void release() {
        if (Thread.currentThread().equals(holder)) {
            holder = null;
            notify();
        }
    }
}
