package dev.knotwork.worker.call;

import dev.knotwork.worker.slot.HeldMemory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * The memory of the calls that one strand has forked and that have no answers yet. The scheduler holds back a map's lambdas, but
 * a fork's has run before it hears of it. So the forking thread waits, as in plain Java it would have for each.
 */
final class OpenForks {
    /** A strand may have so much open whatever the others have. */
    private static final long OWN_BYTES = 256 << 10;

    private static final long LOOK_MILLIS = 200;

    /** What the strands of this process have open beyond their own. */
    private static final AtomicLong TOTAL = new AtomicLong();

    private final Thread thread = Thread.currentThread();
    private final AtomicLong bytes = new AtomicLong();

    /** While its thread waits, it is woken once no more than this is open. */
    private volatile long wakeAt = -1;

    /** Any thread may call it. */
    void count(long change) {
        long now = bytes.addAndGet(change);
        long beyond = Math.max(now, OWN_BYTES) - Math.max(now - change, OWN_BYTES);
        if (beyond != 0) {
            TOTAL.addAndGet(beyond);
        }
        if (now <= wakeAt) {
            LockSupport.unpark(thread);
        }
    }

    /** Comes before each fork. Forks may share the objects that they count, so it waits only while the heap bears that out. */
    void awaitRoom(UserStrand strand) {
        if (!isOver()) {
            return;
        }
        if (strand.turn != null) {
            strand.turn.beforeWaiting(null);
        }
        wakeAt = bytes.get() / 8 * 7;
        Permit.beforeWaiting(strand);
        while (!hasEased(strand) && isOver()) {
            var alarm = new CompletableFuture<>().completeOnTimeout(true, LOOK_MILLIS, TimeUnit.MILLISECONDS);
            var _ = alarm.thenRun(() -> LockSupport.unpark(thread));
            strand.await(() -> hasEased(strand) || alarm.isDone());
        }
        wakeAt = -1;
        Permit.take(strand);
    }

    private boolean hasEased(UserStrand strand) {
        return bytes.get() <= wakeAt || strand.isAheadOfFork();
    }

    private boolean isOver() {
        return bytes.get() > OWN_BYTES && TOTAL.get() > Heap.FORK_BYTES && HeldMemory.isHeapShort();
    }
}
