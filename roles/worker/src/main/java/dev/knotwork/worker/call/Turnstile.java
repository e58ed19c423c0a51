package dev.knotwork.worker.call;

import java.util.concurrent.locks.AbstractQueuedSynchronizer;

/**
 * Lets one thread at a time into the copy of a program in which calls run {@linkplain Alone alone}. Once that copy is
 * spoiled it holds nobody back, since the thread inside may never come out.
 */
@SuppressWarnings("serial")
final class Turnstile extends AbstractQueuedSynchronizer {
    private final LoadedProgram program;
    private volatile int entries;

    Turnstile(LoadedProgram program) {
        this.program = program;
    }

    /** Returns false if the copy has been spoiled. */
    boolean enter() {
        acquire(1);
        if (program.isSpoiled()) {
            leave();
            return false;
        }
        return true;
    }

    void leave() {
        release(1);
    }

    /** Whether no other thread has been inside, so that all its locks are as they would be in plain Java. */
    boolean hasHadOneThread() {
        return entries == 1;
    }

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the owner writes it.
    protected boolean tryAcquire(int unused) {
        if (!hasQueuedPredecessors() && compareAndSetState(0, 1)) {
            setExclusiveOwnerThread(Thread.currentThread());
            entries++;
            return true;
        }
        return program.isSpoiled();
    }

    @Override
    protected boolean tryRelease(int unused) {
        if (Thread.currentThread().equals(getExclusiveOwnerThread())) {
            setExclusiveOwnerThread(null);
            setState(0);
        }
        return true;
    }
}
