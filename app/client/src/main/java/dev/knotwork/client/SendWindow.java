package dev.knotwork.client;

import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Paces a run. It keeps half as much unanswered as the cluster allows, which fills the workers and leaves a margin for
 * the allowance to fall, and no more than can be answered into memory. Once full it stays shut until an eighth has
 * been answered, so that calls leave in large jobs: each job costs a Raft entry.
 */
final class SendWindow {
    /** Each is several objects. The calls of spans are bounded by their bytes alone. */
    private static final int MOST_CALLS = 524_288;

    /** The most memory for calls in flight, and again for answers that wait for an earlier one. */
    static final long MOST_BYTES = Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 8);

    private static final double HEAP_SHARE = 0.5;
    private static final double REOPEN_AT = 7.0 / 8;
    private static final long MOMENT_NANOS = 20_000_000;

    /** With this much unanswered, the bytes that pass the control leader matter more than one call's delay. */
    private static final long DEEP_BYTES = 512 << 10;

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition reopened = lock.newCondition();

    // Until the cluster has said, these are less than any allows.
    private long allowedCalls = 256;
    private long allowedBytes = 1 << 20;

    private long unanswered;
    private int singles;
    private long unansweredBytes;
    private long keptBytes;

    /** The memory that recent calls took, once answered. */
    private double meanBytes;

    private volatile boolean shut;
    private volatile boolean isDeep;
    private volatile long mostHeld = MOST_CALLS;

    /** Counts a call in. If it {@code waits}, it first does so until there is room. */
    void enter(Submission call, boolean waits) {
        lock.lock();
        try {
            while (shut && waits) {
                // An untimed wait would add a thread to the caller's ForkJoinPool.
                var _ = reopened.awaitNanos(Long.MAX_VALUE);
            }
            unanswered += call.size();
            singles += call instanceof TopLevelCall ? 1 : 0;
            unansweredBytes += call.bytes();
            isDeep = unansweredBytes >= DEEP_BYTES;
            keptBytes += call.keptBytes;
            shut = shut || fullness() >= 1;
        } catch (InterruptedException e) {
            throw Blocking.interrupted(e);
        } finally {
            lock.unlock();
        }
    }

    /** Whether much was unanswered when the last call came in. */
    boolean isDeep() {
        return isDeep;
    }

    boolean isShut() {
        return shut;
    }

    /** Whether {@link #enter} would not wait, after waiting a moment for that. */
    boolean awaitRoom() {
        if (!shut) {
            return true;
        }
        lock.lock();
        try {
            for (long nanos = MOMENT_NANOS; shut && nanos > 0; ) {
                nanos = reopened.awaitNanos(nanos);
            }
            return !shut;
        } catch (InterruptedException e) {
            throw Blocking.interrupted(e);
        } finally {
            lock.unlock();
        }
    }

    /** How many calls of a span would fill it. */
    int room() {
        lock.lock();
        try {
            double most = Math.min((double) allowedCalls, MOST_BYTES / Math.max(1, meanBytes));
            long byBytes = (allowedBytes - unansweredBytes) / Span.CALL_BYTES;
            return shut ? 0 : Math.clamp(Math.min((long) most - unanswered, byBytes), 1, Integer.MAX_VALUE);
        } finally {
            lock.unlock();
        }
    }

    /** How many calls, answered or not, a stream may hold while it waits for the earliest. */
    long mostHeld() {
        return mostHeld;
    }

    void allow(long calls, long bytes) {
        lock.lock();
        try {
            allowedCalls = Math.max(calls / 2, 1);
            allowedBytes = Math.clamp(bytes / 2, 1, MOST_BYTES);
            reopenIfRoomy();
        } finally {
            lock.unlock();
        }
    }

    void leave(TopLevelCall call) {
        leave(1, 1, call.bytes(), call.keptBytes, call.heldBytes());
    }

    /** @param heldBytes what each of these calls holds in memory now, or 0 if they have no answers */
    void leaveSpan(int calls, int callBytes, double heldBytes) {
        leave(calls, 0, (long) callBytes * calls, 0, heldBytes);
    }

    private void leave(int calls, int single, long bytes, long kept, double heldBytes) {
        lock.lock();
        try {
            unanswered -= calls;
            singles -= single;
            unansweredBytes -= bytes;
            keptBytes -= kept;
            if (calls > 0 && heldBytes > 0) {
                meanBytes += (heldBytes - meanBytes) * (meanBytes == 0 ? 1 : Math.min(1, calls / 256.0));
                mostHeld = (long) (2.0 * MOST_BYTES / meanBytes);
            }
            reopenIfRoomy();
        } finally {
            lock.unlock();
        }
    }

    private void reopenIfRoomy() {
        if (shut && fullness() <= REOPEN_AT) {
            shut = false;
            reopened.signalAll();
        }
    }

    /** Calls may share the objects that they keep, so those count only as far as the heap bears that out. */
    private double fullnessOfHeap() {
        double kept = (double) keptBytes / MOST_BYTES;
        Runtime heap = Runtime.getRuntime();
        return kept <= REOPEN_AT
                ? kept
                : Math.min(kept, (heap.totalMemory() - heap.freeMemory()) / (HEAP_SHARE * heap.maxMemory()));
    }

    private double fullness() {
        double ofAllowance = Math.max((double) unanswered / allowedCalls, (double) unansweredBytes / allowedBytes);
        return Math.max(
                Math.max(ofAllowance, fullnessOfHeap()),
                Math.max((double) singles / MOST_CALLS, unanswered * meanBytes / MOST_BYTES));
    }
}
