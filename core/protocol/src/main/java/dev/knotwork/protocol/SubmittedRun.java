package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import org.jspecify.annotations.Nullable;

/**
 * A run whose {@code main} the cluster runs, as the control leader tells of it in JSON. Each start of {@code main} is an
 * attempt. The constants are the verbs of the queries about such runs.
 *
 * @param attempts how often {@code main} has been started
 * @param worker the one that runs it, or ran it last. It is empty while the run waits for one.
 * @param exitStatus null unless an attempt's output is kept
 * @param bytes the size of its inputs while it is open, and then of what it left
 * @param note why the last attempt was lost, if it was
 */
public record SubmittedRun(
        Status.Run run,
        int attempts,
        String worker,
        @Nullable Integer exitStatus,
        long bytes,
        String note) {
    /** With the asker's own run and a {@link Request}: that run becomes a submitted one. */
    public static final String SUBMIT = "submit";

    /** Lists those that have not been deleted, oldest first. */
    public static final String LIST = "submitted";

    /** With a run. The reply is a {@link Fetched}. */
    public static final String FETCH = "fetch";

    /** With a run that has ended. */
    public static final String DELETE = "delete";

    /** From a worker each second, with a run and its attempt's pass. The reply is whether the attempt still counts. */
    public static final String ALIVE = "main-alive";

    /** From a worker, with a run, its attempt's pass and an {@link Exit}. */
    public static final String ENDED = "main-ended";

    /** The same, if the worker knows that it was the program which chose to exit. */
    public static final String EXITED = "main-exited";

    /** From a worker, with a run, its attempt's pass and why it can start no run's {@code main}. */
    public static final String UNFIT = "main-unfit";

    /** An attempt's pass begins with this. */
    public static final String PASS_PREFIX = "main:";

    /** From a worker, with a run, its attempt's pass and why it could not run {@code main}. */
    public static final String FAILED = "main-failed";

    /** From a worker that is told to stop, with a run and its attempt's pass. */
    public static final String RETURNED = "main-returned";

    /** Stored content, and the size of all that it names. */
    public record Stored(Key key, long bytes) {}

    /** @param jdk the submitter's */
    public record Request(Stored inputs, String jdk) {}

    /** @param whole false if some of what it left could not be kept */
    public record Exit(int status, Stored outputs, boolean whole) {}

    public record Fetched(SubmittedRun submitted, @Nullable Exit exit) {}
}
