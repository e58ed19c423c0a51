package dev.knotwork.protocol;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Shares a loop's time for bulk among its links. A turn spends only so long on bulk, and the rest waits in each link's {@link Intake}.
 * So however far behind the loop is, it reads its sockets often, and what may pass bulk waits for one short turn.
 */
public final class Lines {
    /** A turn costs tens of microseconds in itself, and a call that is twelve deep waits for about a hundred. */
    public static final long TURN_NANOS = 400_000;

    private static final long NOT_BEGUN = Long.MIN_VALUE;

    private final LongSupplier clock;
    private final long turnNanos;
    private final SequencedSet<Intake> waiting = new LinkedHashSet<>();
    private final SequencedSet<Intake> held = new LinkedHashSet<>();
    private boolean isHolding;
    private long bulkSince = NOT_BEGUN;
    private boolean serving;

    /** @param clock advances while the loop works */
    public Lines(LongSupplier clock, long turnNanos) {
        this.clock = clock;
        this.turnNanos = turnNanos;
    }

    /** For links on which nothing waits for a later turn. */
    public static Lines unlimited() {
        return new Lines(() -> 0, Long.MAX_VALUE);
    }

    /** Whether the loop should take its next turn at once. */
    public boolean areWaiting() {
        return !waiting.isEmpty();
    }

    /** Begins a turn, with the links that wait. Each keeps it until its line is empty or the time is up. */
    public void serve() {
        bulkSince = NOT_BEGUN;
        serving = true;
        try {
            while (areWaiting() && hasTime()) {
                waiting.removeFirst().resume();
            }
        } finally {
            serving = false;
        }
    }

    /** Leaves all workers' bulk in their lines, or lets it out again. Their other messages pass it meanwhile. */
    public void holdWorkers(boolean hold) {
        isHolding = hold;
        if (!hold && !held.isEmpty()) {
            waiting.addAll(held);
            held.clear();
        }
    }

    /** Whether a link's bulk has to wait, whatever the time. */
    boolean holds(Intake intake) {
        return isHolding && intake.isWorkers();
    }

    /** Whether a link may hand on a batch of bulk now. */
    boolean hasTime() {
        long now = clock.getAsLong();
        bulkSince = bulkSince == NOT_BEGUN ? now : bulkSince;
        return (serving || waiting.isEmpty()) && now - bulkSince < turnNanos;
    }

    void add(Intake intake) {
        (holds(intake) ? held : waiting).add(intake);
    }
}
