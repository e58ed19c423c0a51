package dev.knotwork.client;

import java.util.concurrent.atomic.AtomicLong;

/** How a run is faring. The loop writes it, and any thread may read it. */
final class RunProgress {
    final AtomicLong answered = new AtomicLong();

    /** Some call that the loop has taken is still waiting. */
    volatile boolean unanswered;

    /** The cluster has been unavailable for so long that a new call would fail. */
    volatile boolean cutOff;

    /** The longest time between two answers with calls outstanding. */
    volatile long longestStall;

    private long answeredAt = -1;

    /** @param more whether other calls are outstanding */
    void countAnswers(int count, long now, boolean more) {
        if (answeredAt >= 0 && now - answeredAt > longestStall) {
            longestStall = now - answeredAt;
        }
        answeredAt = more ? now : -1;
        answered.addAndGet(count);
        unanswered = more;
    }
}
