package dev.knotwork.code.ahead;

import dev.knotwork.values.Pinned;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The results that have come for one thread before it needs them. Those over a budget are dropped, since they are saved. */
public final class EarlyResults {
    private final AtomicLong heldBytes = new AtomicLong();
    private final long mostBytes = AheadLimits.mostBytesOfThisThread();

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
        public void offer(T given, long size) {
            Pinned.run(this, () -> {
                if (isGone || result != null) {
                    return;
                }
                bytes = size;
                isGone = !isReserved && heldBytes.get() + size > mostBytes;
                if (!isGone) {
                    heldBytes.addAndGet(size);
                    result = given;
                }
            });
        }

        public @Nullable T peek() {
            return result;
        }

        /** The result, if it has come. Its last use empties the slot. */
        public @Nullable T take() {
            return Pinned.get(this, () -> --uses > 0 ? result : empty());
        }

        /** Empties it for good. */
        public @Nullable T empty() {
            return Pinned.get(this, () -> {
                T taken = result;
                if (taken != null) {
                    heldBytes.addAndGet(-bytes);
                    result = null;
                }
                isGone = true;
                return taken;
            });
        }

        /** Whether it will never have a result, so that the call must be asked for again. */
        public boolean isGone() {
            return Pinned.get(this, () -> isGone);
        }

        long bytes() {
            return Pinned.get(this, () -> bytes);
        }

        boolean isRepeated() {
            return Pinned.get(this, () -> uses > 1);
        }

        /** A pass has found the call, for the first time or again. */
        void expect(boolean isFirst) {
            Pinned.run(this, () -> uses = isFirst ? 1 : uses + 1);
        }

        void replace(Slot<?> gone) {
            Pinned.run(this, () -> {
                bytes = gone.bytes();
                isReserved = bytes > 0;
            });
        }
    }
}
