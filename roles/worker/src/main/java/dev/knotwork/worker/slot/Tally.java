package dev.knotwork.worker.slot;

import dev.knotwork.protocol.LongestOfFunction;
import dev.knotwork.protocol.NodeMessage.Usage;
import dev.knotwork.values.LoneCounter;
import org.jspecify.annotations.Nullable;

/**
 * A worker's totals for one function in one run.
 *
 * <p>Users read requests less executions as the work that was saved, so a request that may yet lead to an execution
 * must not be reported. One is reported once it has its answer. Until then the body that runs for it stands in, by
 * adding a request when it begins and taking that back when it ends, unless it was cancelled.
 */
public final class Tally {
    public enum Figure {
        REQUESTS,
        EXECUTIONS,
        NANOS,
        RESULT_BYTES
    }

    /** The guess at a call's time until one has ended. */
    public static final long UNKNOWN_NANOS = 100_000_000;

    private static final long ESTIMATE_NANOS = 1_000_000;
    private static final int WHOLES = 8;

    /** The counters of this slot, which no thread has, are for the work of child processes. */
    private static final int CHILD_SLOT = -1;

    public final RunFigures run;
    /** It is changed only under its own lock. */
    public final LongestOfFunction longest = LongestOfFunction.keeping(WHOLES);

    private final SlotCounters counters;

    /** Requests that brought no work. This and what follows belong to the scheduler's thread. */
    public final LoneCounter duplicates = new LoneCounter();

    public final LoneCounter unanswered = new LoneCounter();

    private final LoneCounter claimNanos = new LoneCounter();
    private final LoneCounter estimateUntil = new LoneCounter();

    Tally(RunFigures run, int slots) {
        this.run = run;
        counters = new SlotCounters(slots + 1);
        claimNanos.set(UNKNOWN_NANOS);
    }

    public void add(int slot, Figure figure, long amount) {
        counters.add(slot - CHILD_SLOT, figure.ordinal(), amount);
    }

    /** Adds what a child process has done since it last reported. Only the scheduler's thread may call it. */
    public void addFromChild(Usage total, @Nullable Usage before) {
        addFromChild(total, 1);
        if (before != null) {
            addFromChild(before, -1);
        }
    }

    private void addFromChild(Usage usage, int sign) {
        add(CHILD_SLOT, Figure.REQUESTS, sign * usage.requests());
        add(CHILD_SLOT, Figure.EXECUTIONS, sign * usage.executions());
        add(CHILD_SLOT, Figure.NANOS, sign * usage.cpuNanos());
        add(CHILD_SLOT, Figure.RESULT_BYTES, sign * usage.resultBytes());
    }

    /** The slots' counters are dear to read, so the figure is kept for a moment. */
    public long claimNanos(long now) {
        if (now >= estimateUntil.get()) {
            estimateUntil.set(now + ESTIMATE_NANOS);
            long begun = Math.max(1, total(Figure.EXECUTIONS));
            long nanos = total(Figure.RESULT_BYTES) > 0 ? total(Figure.NANOS) : begun * UNKNOWN_NANOS;
            claimNanos.set(nanos / (begun + duplicates.get()));
        }
        return claimNanos.get();
    }

    Usage usage(long runId, String function, long series) {
        return new Usage(
                runId,
                function,
                total(Figure.REQUESTS) - unanswered.get(),
                total(Figure.EXECUTIONS),
                total(Figure.NANOS),
                total(Figure.RESULT_BYTES),
                series);
    }

    long total(Figure figure) {
        return counters.total(figure.ordinal());
    }
}
