package dev.knotwork.code.branch;

import java.time.Duration;

/** The limits and times of branching. None can change an answer. The reasons are in journal/lambdas-on-trial.md. */
public final class BranchLimits {
    /** Lambdas that take this long are worth other threads, even if they only prepare a call. */
    public static final long SLOW_ITEM_NANOS = 250_000;

    /** Marking that takes less than this is never worth avoiding. */
    static final long DEAR_MARKING_NANOS = 5_000_000;

    /** How often one map is tried in vain. A lambda that fills a lazy field is stopped only the first time. */
    static final int MOST_TRIALS = 3;

    /** So many more trials are given to a map whose items are stopped only to start classes, each of which starts once. */
    static final int MOST_CLASS_STARTS = 64;

    /** A trial that gets this many results before a call must wait for its turn was worth making. */
    static final int WORTHWHILE_ITEMS = 16;

    /** This is long beside loading a program, which stopping a call that has used a cache makes necessary. */
    static final Duration KEPT_TO_TURN = Duration.ofSeconds(2);

    /** Once an item is stopped, the later ones only warm the cache. They are given up if none ends for at least this long. */
    private static final long LEAST_PATIENCE_NANOS = 1_000_000_000;

    /** How long withdrawn items have to end before their loops begin to check. */
    static final Duration STOP_AFTER = Duration.ofMillis(100);

    /** With this many forks still holding their marks, the parent waits for them. */
    static final int MOST_OPEN_FORKS = 65_536;

    /** A parent that waits for lambdas looks this often at whether they wait for a monitor, which it may hold. */
    static final Duration DEADLOCK_POLL = Duration.ofMillis(100);

    static final int DEADLOCK_POLLS = 30;

    private BranchLimits() {}

    /** How long to wait for the next of the items after a stopped one, given how long that one took. */
    static long patience(long nanosToStop) {
        return Math.max(LEAST_PATIENCE_NANOS, 2 * nanosToStop);
    }
}
