package dev.knotwork.worker.core;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The items of one {@code map} or {@code fork}. An item has no key until its lambda has run as far as a call. Lambdas
 * are run in <em>turns</em> of a few items, and each turn hands its requests to {@link Scheduler#offer}.
 */
public abstract class MapItems {
    /** Smaller results take no more than their requests did. */
    static final int LEAST_KEPT_BYTES = 1024;

    public final Attempt frame;

    /** Requests that are not open yet. */
    final Unopened queued = new Unopened();

    /** Its place in its run's agenda, if it is there. */
    Agenda.@Nullable Tier tier;

    int priority;
    long order;

    /** How much each of its calls would hold while it waits, if one has been given back for that. */
    long bytesEach;

    /** What the agenda last counted as {@link #untouched}. */
    int counted;

    /** The bytes of results that are counted against the run's memory, and whether more may be. */
    private final AtomicLong kept = new AtomicLong();

    private volatile boolean isKeeping;

    protected MapItems(Attempt frame) {
        this.frame = frame;
        frame.willLeaveCalls();
    }

    /** Its parent begins or ends its wait for the results. Returns whether {@link #dropResults} is due. */
    protected final boolean setKeeping(boolean now) {
        isKeeping = now && !(frame instanceof ChildAttempt);
        return kept.get() > 0;
    }

    /** A result has come, and stays until the parent has them all. This and the next are for the scheduler's thread. */
    protected final void keepResult(int bytes) {
        if (bytes >= LEAST_KEPT_BYTES && isKeeping) {
            kept.addAndGet(bytes);
            frame.run.budget.use(bytes);
            if (!isKeeping) {
                dropResults();
            }
        }
    }

    protected final void dropResults() {
        frame.run.budget.use(-kept.getAndSet(0));
    }

    /** How many items no turn has taken yet. */
    protected abstract int remaining();

    /** How many more items there is memory for. */
    protected int admissible() {
        return Integer.MAX_VALUE;
    }

    /** How many items a turn could take now. */
    final int untouched() {
        int remaining = remaining();
        return remaining == 0 ? 0 : Math.min(remaining, admissible());
    }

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
        protected int remaining() {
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
