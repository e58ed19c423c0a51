package dev.knotwork.worker.core;

import dev.knotwork.protocol.NodeMessage.AnswerRoom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Holds back the lambdas whose answers would be made faster than the links to the control leader can carry them. */
public final class AnswerGate {
    private static final long BYTES_IN_TURN = 1 << 20;
    private static final long NAP_NANOS = 1_000_000;

    private final AtomicLong room = new AtomicLong(BYTES_IN_TURN);

    /** The scheduler calls this in each turn, once it has sent the answers that it was given. */
    void renew(boolean isBackedUp) {
        room.setRelease(isBackedUp ? 0 : BYTES_IN_TURN);
    }

    /** Returns when an attempt may hand in its answer. The thread sleeps, which keeps its slot from making another. */
    public static void pass(Attempt task, byte[] answer) {
        if (answer.length >= AnswerRoom.LARGE_BYTES && !(task instanceof ChildAttempt)) {
            while (task.run.outbox.answers.room.getAndAdd(-answer.length) <= 0 && !task.closed) {
                LockSupport.parkNanos(NAP_NANOS);
            }
        }
    }
}
