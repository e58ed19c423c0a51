package dev.knotwork.code.branch;

import java.time.Duration;

/** The limits and times of branching. None can change an answer. The reasons are in journal/lambdas-on-trial.md. */
public final class Limits {
    /** Lambdas that take this long are worth other threads, even if they only prepare a call. */
    public static final long SLOW_ITEM_NANOS = 250_000;

    /** Marking that takes less than this is never worth avoiding. */
    static final long DEAR_MARKING_NANOS = 5_000_000;

    /** How often one map is tried. A lambda that fills a lazy field is stopped only the first time. */
    static final int MOST_TRIALS = 3;

    /** A map of tail calls in {@code main} marks at most this many objects, and so many more for each item. */
    static final int WATCHED_OBJECTS = 50_000;

    static final int WATCHED_OBJECTS_PER_ITEM = 100;

    /** With this many forks still holding their marks, the parent waits for them. */
    static final int MOST_OPEN_FORKS = 65_536;

    /** A parent that waits for lambdas looks this often at whether they wait for a monitor, which it may hold. */
    static final Duration DEADLOCK_POLL = Duration.ofMillis(100);

    static final int DEADLOCK_POLLS = 30;

    /** A map that spends this long making calls one at a time is named to the user. */
    static final Duration NOTICE_AFTER = Duration.ofSeconds(1);

    private Limits() {}
}
