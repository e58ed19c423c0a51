package dev.knotwork.worker.core;

import java.util.ArrayDeque;

/**
 * The items of one {@code map} or {@code fork}. An item has no key until its lambda has run as far as a call. Lambdas
 * are run in <em>turns</em> of a few items, and each turn hands its requests to {@link Scheduler#offer}.
 */
public abstract class MapItems {
    public final Attempt frame;

    /** Requests that are not open yet. */
    final ArrayDeque<Request> queued = new ArrayDeque<>(4);

    /** Whether it is in its run's backlog. */
    boolean listed;

    /** What the backlog last counted as {@link #untouched}. */
    int counted;

    protected MapItems(Attempt frame) {
        this.frame = frame;
    }

    /** How many items no turn has taken yet. */
    protected abstract int untouched();

    /** About how many requests a turn makes. */
    protected abstract int requestsPerTurn();

    /** How many turns are queued and have not begun. */
    protected abstract int queuedTurns();

    protected abstract void queueTurn();

    /** Whether plain Java would now run the first untouched item. */
    protected boolean isNextDue() {
        return false;
    }

    /** Fails the untouched items, because their frame is closed. */
    protected abstract void abandon();

    /** Items that have all become requests by the time that the scheduler sees them, so it has no turns to queue. */
    public static final class Requested extends MapItems {
        public Requested(Attempt frame) {
            super(frame);
        }

        @Override
        protected int untouched() {
            return 0;
        }

        @Override
        protected int requestsPerTurn() {
            return 1;
        }

        @Override
        protected int queuedTurns() {
            return 0;
        }

        @Override
        protected void queueTurn() {}

        @Override
        protected void abandon() {}
    }
}
