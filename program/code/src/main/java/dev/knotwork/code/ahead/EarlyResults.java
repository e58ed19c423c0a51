package dev.knotwork.code.ahead;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The results that have come for one thread before it needs them. Those over a budget are dropped, since they are saved. */
public final class EarlyResults {
    private final AtomicLong heldBytes = new AtomicLong();
    private final long mostBytes = Limits.mostBytesOfThisThread();

    /** The place of one call's result. Any thread may use it. */
    public final class Slot<T> {
        private volatile @Nullable T result;
        private long bytes;
        private boolean isTaken;

        /** Keeps a result if there is room for it. */
        public synchronized void offer(T given, long size) {
            if (!isTaken && result == null && heldBytes.get() + size <= mostBytes) {
                heldBytes.addAndGet(size);
                bytes = size;
                result = given;
            }
        }

        public @Nullable T peek() {
            return result;
        }

        /** Empties it for good. */
        public synchronized @Nullable T take() {
            T taken = result;
            heldBytes.addAndGet(-bytes);
            bytes = 0;
            result = null;
            isTaken = true;
            return taken;
        }
    }
}
