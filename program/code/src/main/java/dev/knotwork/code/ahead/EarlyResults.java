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

        /** The size of the result, once one has been offered. */
        private long bytes;

        /** How often the thread is expected to take it. */
        private int uses = 1;

        private boolean isGone;

        /** A pass has allowed for its size, so it needs no room in the budget. */
        private boolean isReserved;

        /** Keeps a result if there is room for it. */
        public synchronized void offer(T given, long size) {
            if (isGone || result != null) {
                return;
            }
            bytes = size;
            isGone = !isReserved && heldBytes.get() + size > mostBytes;
            if (!isGone) {
                heldBytes.addAndGet(size);
                result = given;
            }
        }

        public @Nullable T peek() {
            return result;
        }

        /** The result, if it has come. Its last use empties the slot. */
        public synchronized @Nullable T take() {
            return --uses > 0 ? result : empty();
        }

        /** Empties it for good. */
        public synchronized @Nullable T empty() {
            T taken = result;
            if (taken != null) {
                heldBytes.addAndGet(-bytes);
                result = null;
            }
            isGone = true;
            return taken;
        }

        /** Whether it will never have a result, so that the call must be asked for again. */
        public synchronized boolean isGone() {
            return isGone;
        }

        synchronized long bytes() {
            return bytes;
        }

        synchronized boolean isRepeated() {
            return uses > 1;
        }

        /** A pass has found the call, for the first time or again. */
        synchronized void expect(boolean isFirst) {
            uses = isFirst ? 1 : uses + 1;
        }

        synchronized void replace(Slot<?> gone) {
            bytes = gone.bytes();
            isReserved = bytes > 0;
        }
    }
}
