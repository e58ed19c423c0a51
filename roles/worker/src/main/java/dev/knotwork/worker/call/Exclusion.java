package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Lets one of a program's racy bodies run at a time, as plain Java's one thread would. A body steps aside while it waits
 * for calls, unless it is under a lock of its own, when it runs them itself.
 */
final class Exclusion {
    private static final int PATIENCE_SECONDS = 30;

    private final ReentrantLock lock = new ReentrantLock();

    @SuppressWarnings("LockNotBeforeTry")
    void enter(UserStrand strand) {
        if (strand.locks == 0) {
            lock.lock();
            return;
        }
        // The holder may be waiting for this strand's lock.
        try {
            if (lock.tryLock(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
                return;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        throw strand.tainted(new KnotworkException("A function that changes a static object was called under a lock,"
                + " and had to wait too long for another. Make that object a local variable."));
    }

    void leave() {
        lock.unlock();
    }

    /** Returns whether it did, and so must {@link #enter} again. */
    boolean stepAside(UserStrand strand) {
        if (!lock.isHeldByCurrentThread() || strand.locks > 0 || strand.initializers > 0) {
            return false;
        }
        lock.unlock();
        return true;
    }

    boolean isHeld() {
        return lock.isHeldByCurrentThread();
    }
}
