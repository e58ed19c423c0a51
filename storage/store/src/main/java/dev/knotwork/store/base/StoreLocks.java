package dev.knotwork.store.base;

import java.nio.channels.ClosedChannelException;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;

/**
 * The store's locking. A <em>writer</em> (the apply thread, or the background as it installs its work) excludes other
 * writers but no reader. Readers are held up only while a writer swaps a reference, after which nobody can still be
 * using what was swapped out, and it may be freed.
 */
public final class StoreLocks {
    // Fair, or an apply thread that never rests would starve the background.
    private final ReentrantLock writing = new ReentrantLock(true);
    private final Condition progress = writing.newCondition();
    private final ReentrantReadWriteLock reading = new ReentrantReadWriteLock();
    private volatile boolean closed;

    public void beginRead() throws ClosedChannelException {
        reading.readLock().lock();
        if (closed) {
            endRead();
            throw new ClosedChannelException();
        }
    }

    public void endRead() {
        reading.readLock().unlock();
    }

    public void beginWrite() throws ClosedChannelException {
        writing.lock();
        if (closed) {
            endWrite();
            throw new ClosedChannelException();
        }
    }

    public void endWrite() {
        progress.signalAll();
        writing.unlock();
    }

    /** For a writer: lets other writers have their turns until the condition holds. */
    public void await(BooleanSupplier condition) throws ClosedChannelException {
        while (!closed && !condition.getAsBoolean()) {
            progress.awaitUninterruptibly();
        }
        if (closed) {
            throw new ClosedChannelException();
        }
    }

    public void wakeWriter() {
        writing.lock();
        endWrite();
    }

    /** Makes a change while there is no reader and no other writer. A writer searches too, and is not among the readers. */
    public void swap(Runnable change) {
        writing.lock();
        reading.writeLock().lock();
        try {
            change.run();
        } finally {
            reading.writeLock().unlock();
            writing.unlock();
        }
    }

    /** Waits for readers and writers to leave, and admits no more. Returns false if it was closed already. */
    public boolean close() {
        writing.lock();
        try {
            boolean wasOpen = !closed;
            swap(() -> closed = true);
            return wasOpen;
        } finally {
            endWrite();
        }
    }
}
