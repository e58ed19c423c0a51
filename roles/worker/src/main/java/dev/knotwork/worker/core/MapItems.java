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

    /** Fails the untouched items, because their frame is closed. */
    protected abstract void abandon();
}
