package dev.knotwork.worker.core;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Holds back the lambdas whose answers would be made faster than the link to the hub can carry them. */
public final class AnswerGate {
    /** The number of tasks in flight bounds smaller ones well enough. */
    private static final int LARGE_BYTES = 1024;

    private static final long BYTES_IN_TURN = 8 << 20;
    private static final long NAP_NANOS = 1_000_000;

    private final AtomicLong room = new AtomicLong(BYTES_IN_TURN);

    /** The scheduler calls this in each turn, once it has sent the answers that it was given. */
    void renew(boolean isBackedUp) {
        room.setRelease(isBackedUp ? 0 : BYTES_IN_TURN);
    }

    /** Returns when an attempt may hand in its answer. The thread sleeps, which keeps its slot from making another. */
    public static void pass(Attempt task, byte[] answer) {
        if (answer.length >= LARGE_BYTES && !(task instanceof ChildAttempt)) {
            while (task.run.outbox.answers.room.getAndAdd(-answer.length) <= 0 && !task.closed) {
                LockSupport.parkNanos(NAP_NANOS);
            }
        }
    }
}
