package dev.knotwork.worker.slot;

import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Grants;
import java.util.Arrays;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Granted calls that have not begun, as attempts or as rows. Any thread may take from it. */
final class BodyQueue {
    private final Queue<Attempt> attempts = RunLane.newQueue();
    private final Queue<Grants> grants = RunLane.newQueue();

    /** How many rows the grants have. */
    private final AtomicInteger rows = new AtomicInteger();

    int size() {
        return attempts.size() + rows.get();
    }

    boolean isEmpty() {
        return rows.get() == 0 && attempts.isEmpty();
    }

    void add(Attempt frame) {
        attempts.add(frame);
    }

    void addRows(Grants more) {
        rows.addAndGet(more.size());
        grants.add(more);
    }

    /**
     * Adds attempts to an array, and returns where they end. It takes some of each kind, so that neither waits for a stream
     * of the other to end. Grants are taken whole, so it may end a little past the most.
     */
    int take(@Nullable Object[] hand, int from, int most) {
        if (from >= most) {
            return from;
        }
        int count = takeRows(hand, from, from + 1);
        count = RunLane.take(attempts, hand, count, Math.max(most, count + 1));
        return takeRows(hand, count, most);
    }

    private int takeRows(@Nullable Object[] hand, int from, int most) {
        int count = from;
        for (Attempt[] next; count < most && (next = pollRows()) != null; count += next.length) {
            System.arraycopy(next, 0, hand, count, next.length);
        }
        return count;
    }

    private Attempt @Nullable [] pollRows() {
        Grants first = grants.poll();
        if (first == null) {
            return null;
        }
        rows.addAndGet(-first.size());
        return first.attempts();
    }

    /** This and the next are for the scheduler's thread, which wakes the slots that have missed a row meanwhile. */
    @Nullable
    Attempt poll() {
        Attempt frame = attempts.poll();
        Attempt[] next = frame == null ? pollRows() : null;
        if (next == null) {
            return frame;
        }
        attempts.addAll(Arrays.asList(next).subList(1, next.length));
        return next[0];
    }

    /** Gives every row its attempt, and returns the queue of those. */
    Queue<Attempt> asAttempts() {
        for (Attempt[] next; (next = pollRows()) != null; ) {
            Collections.addAll(attempts, next);
        }
        return attempts;
    }
}
