package dev.knotwork.worker.core;

import java.util.concurrent.atomic.AtomicLongFieldUpdater;

/**
 * How many more bytes of results a run's bodies may make. They take from it, since the scheduler's next turn could be far too
 * late. Any thread may use it.
 *
 * <p>Every body reads it as it begins. So it has a cache line of its own, and an {@link Attempt} reaches it without its
 * {@link WorkerRun} or {@link Budget}, which the scheduler changes several times for each call.
 */
final class ResultRoom {
    private static final AtomicLongFieldUpdater<ResultRoom> BYTES =
            AtomicLongFieldUpdater.newUpdater(ResultRoom.class, "bytes");

    @SuppressWarnings({"unused", "MultiVariableDeclaration"})
    private long before1, before2, before3, before4, before5, before6, before7;

    private volatile long bytes;

    @SuppressWarnings({"unused", "MultiVariableDeclaration"})
    private long after1, after2, after3, after4, after5, after6, after7;

    ResultRoom(long bytes) {
        this.bytes = bytes;
    }

    long bytes() {
        return bytes;
    }

    boolean isLeft() {
        return bytes > 0;
    }

    void set(long room) {
        if (room != bytes) {
            bytes = room;
        }
    }

    /** A small result takes none. */
    void take(int resultBytes) {
        if (resultBytes >= MapItems.LEAST_KEPT_BYTES) {
            BYTES.addAndGet(this, -resultBytes);
        }
    }
}
