package dev.knotwork.code.hooks;

import dev.knotwork.code.inputs.PassingFault;
import dev.knotwork.guard.runtime.Barrier;
import dev.knotwork.guard.runtime.Scope;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.StampedLock;

/**
 * What happens when the authors' code finds a lock taken. In plain Java no other call would be holding it, so the code
 * must not go on as if it were busy. A try waits for the lock, and what cannot wait is a passing fault.
 */
public final class BusyLocks {
    /** The holder may be waiting for this very thread, above all if this has a lock of its own. */
    private static final long PATIENCE_NANOS = 10_000_000_000L;

    private static final long HOLDERS_PATIENCE_NANOS = 1_000_000_000L;

    private interface Wait {
        /** Returns zero if the time has run out. */
        long atMost(long nanos) throws InterruptedException;
    }

    private final Dispatcher dispatcher;

    public BusyLocks(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    public boolean tryLock(Lock lock) {
        return lock.tryLock() || retry(nanos -> lock.tryLock(nanos, TimeUnit.NANOSECONDS) ? 1 : 0) != 0;
    }

    public boolean tryLock(Lock lock, long time, TimeUnit unit) throws InterruptedException {
        return lock.tryLock(time, unit) || tryLock(lock);
    }

    public long tryWriteLock(StampedLock lock) {
        long stamp = lock.tryWriteLock();
        return stamp != 0 ? stamp : retry(nanos -> lock.tryWriteLock(nanos, TimeUnit.NANOSECONDS));
    }

    public long tryReadLock(StampedLock lock) {
        long stamp = lock.tryReadLock();
        return stamp != 0 ? stamp : retry(nanos -> lock.tryReadLock(nanos, TimeUnit.NANOSECONDS));
    }

    public boolean tryAcquire(Semaphore semaphore, int permits) {
        return semaphore.tryAcquire(permits)
                || (mayBeShared(semaphore)
                        && retry(nanos -> semaphore.tryAcquire(permits, nanos, TimeUnit.NANOSECONDS) ? 1 : 0) != 0);
    }

    /** Whether other calls may hold a semaphore or a stamped lock that a function's own thread is about to try. */
    public boolean isContested(Object lock) {
        Scope scope = Scope.current();
        return scope != null
                && (scope.kind() == Scope.Kind.TRIAL
                        || (scope.kind() == Scope.Kind.FUNCTION && dispatcher.runsBesideOthers()))
                && (!(lock instanceof Semaphore semaphore) || mayBeShared(semaphore));
    }

    public boolean tryAcquire(Semaphore semaphore, long time, TimeUnit unit) throws InterruptedException {
        return tryFor(time, unit, nanos -> semaphore.tryAcquire(nanos, TimeUnit.NANOSECONDS) ? 1 : 0) != 0;
    }

    public boolean tryAcquire(Semaphore semaphore, int permits, long time, TimeUnit unit) throws InterruptedException {
        return tryFor(time, unit, nanos -> semaphore.tryAcquire(permits, nanos, TimeUnit.NANOSECONDS) ? 1 : 0) != 0;
    }

    public long tryWriteLock(StampedLock lock, long time, TimeUnit unit) throws InterruptedException {
        return tryFor(time, unit, nanos -> lock.tryWriteLock(nanos, TimeUnit.NANOSECONDS));
    }

    public long tryReadLock(StampedLock lock, long time, TimeUnit unit) throws InterruptedException {
        return tryFor(time, unit, nanos -> lock.tryReadLock(nanos, TimeUnit.NANOSECONDS));
    }

    private long tryFor(long time, TimeUnit unit, Wait wait) throws InterruptedException {
        long result = wait.atMost(unit.toNanos(time));
        return result != 0 ? result : retry(wait);
    }

    /** The code is about to learn how busy a semaphore is. */
    public void counting(Semaphore semaphore) {
        if (mayBeShared(semaphore)) {
            foundBusy();
        }
    }

    /** The code is about to learn that another thread has a lock. */
    public void foundBusy() {
        if (isUnlikePlainJava()) {
            dispatcher.mishap(
                    new PassingFault(
                            "a lock or a semaphore that other calls may hold",
                            "Calls run side by side, so wait for it with lock() or acquire(), and do not ask whether it is free."));
        }
    }

    /** A body's own semaphore is only a counter. Static and captured objects have a mark, and those of a cache may not. */
    private boolean mayBeShared(Semaphore semaphore) {
        return Barrier.markOf(semaphore) != 0 || dispatcher.mayUseCaches();
    }

    private long retry(Wait wait) {
        if (!isUnlikePlainJava()) {
            return 0;
        }
        long result = 0;
        try {
            result = wait.atMost(dispatcher.mayBranch() ? PATIENCE_NANOS : HOLDERS_PATIENCE_NANOS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        if (result == 0) {
            runAloneFromNowOn();
            if (dispatcher.runningCall().mustStop()) {
                dispatcher.runningCall().stop();
            }
            foundBusy();
        }
        return result;
    }

    /** Calls that keep trying for each other's locks are never at rest, so the search for deadlocks cannot see them. */
    private synchronized void runAloneFromNowOn() {
        Routine routine = dispatcher.running();
        if (routine != null && (dispatcher.lessons().runAlone(routine.name()) || !dispatcher.isAlone())) {
            dispatcher.spoil();
        }
    }

    /** A lambda that has run ahead of its turn is stopped here, to run again in order. */
    private boolean isUnlikePlainJava() {
        Scope scope = Scope.current();
        if (scope != null && scope.kind() == Scope.Kind.TRIAL) {
            throw Scope.refuse("it finds a lock taken.");
        }
        return dispatcher.runsBesideOthers();
    }
}
