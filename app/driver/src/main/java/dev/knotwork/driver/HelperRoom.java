package dev.knotwork.driver;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets the helpers of a map in {@code main} begin items while the heap has room. What an item has made shows in the heap
 * once it waits or ends. Until then it is busy, and room is kept for what it may still make.
 */
final class HelperRoom {
    /** So many items may be under way however full the heap seems, since much of that may be garbage. */
    private static final int LEAST_ITEMS = 2;

    /** A collection makes room, and tells nobody. */
    private static final long LOOK_NANOS = 100_000_000;

    private static final Runtime HEAP = Runtime.getRuntime();
    private static final int CORES = HEAP.availableProcessors();

    /** The room for a busy item. It grows to hold the largest arguments so far, and their encoding. */
    private static final AtomicLong ITEM_BYTES = new AtomicLong(32 << 20);

    private final long mostUsedBytes = (usedBytes() + HEAP.maxMemory()) / 2;
    private final AtomicInteger items = new AtomicInteger();
    private final AtomicInteger waiting = new AtomicInteger();
    private final Queue<Thread> outside = new ConcurrentLinkedQueue<>();

    /** The room for a busy item until one has shown its size. It falls as time passes, since they may only compute. */
    private final AtomicLong guessedBytes = new AtomicLong(HEAP.maxMemory() / 8);

    static void noteArguments(long bytes) {
        if (2 * bytes > ITEM_BYTES.get()) {
            ITEM_BYTES.accumulateAndGet(2 * bytes, Math::max);
        }
    }

    /** Counts a helper in, once there is room for its next item or no item is left. */
    void enter(BooleanSupplier noneIsLeft) {
        boolean isInterrupted = false;
        while (!fits(items.incrementAndGet()) && !noneIsLeft.getAsBoolean()) {
            outside.add(Thread.currentThread());
            items.decrementAndGet();
            LockSupport.parkNanos(this, LOOK_NANOS);
            outside.remove(Thread.currentThread());
            guessedBytes.updateAndGet(bytes -> bytes / 2);
            isInterrupted |= Thread.interrupted();
        }
        if (isInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    void leave() {
        items.decrementAndGet();
        sizeHasShown();
    }

    /** Parks a helper whose item waits for a call or a branch. */
    void park(Object blocker) {
        waiting.incrementAndGet();
        sizeHasShown();
        try {
            LockSupport.park(blocker);
        } finally {
            waiting.decrementAndGet();
        }
    }

    private void sizeHasShown() {
        guessedBytes.set(0);
        LockSupport.unpark(outside.peek());
    }

    private boolean fits(int count) {
        long kept = Math.min(count - waiting.get(), CORES) * Math.max(ITEM_BYTES.get(), guessedBytes.get());
        return count <= LEAST_ITEMS || usedBytes() <= Math.min(mostUsedBytes, HEAP.maxMemory() - kept);
    }

    private static long usedBytes() {
        return HEAP.totalMemory() - HEAP.freeMemory();
    }
}
