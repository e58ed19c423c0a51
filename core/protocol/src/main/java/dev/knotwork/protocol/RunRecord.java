package dev.knotwork.protocol;

/**
 * Where a run's top-level calls are kept: the reply to the query {@code record ID}, and a row of the control log, as JSON.
 *
 * @param high with {@code low}, the key of its last {@link RecordPart}, or 0. It keeps nothing stored, so it is no {@code Key}.
 * @param calls how many answers the program had taken
 * @param whole whether the program took no more
 */
public record RunRecord(String name, String user, long high, long low, long calls, boolean whole) {
    /** The query {@code record ID}. */
    public static final String READ = "record";

    /** The query {@code recorded ID HIGH LOW CALLS WHOLE}, of the run's own client. */
    public static final String WRITE = "recorded";

    /** The query {@code history AFTER}, for a page of the runs that have ended, in the order of their ids. */
    public static final String HISTORY = "history";
}
