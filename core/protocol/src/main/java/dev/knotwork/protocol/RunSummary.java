package dev.knotwork.protocol;

import java.util.List;

/**
 * What one run has done: the reply to the query {@code run ID}, as JSON. The control leader polls the workers first, so
 * the totals are exact, but for what a lost worker did after its last report.
 *
 * @param functions totals for each function, most CPU first
 * @param workers totals for each worker that took part, by name
 * @param failure the first exception that no client was there to take, or no text
 */
public record RunSummary(
        Status.Run run, List<Totals> functions, List<Totals> workers, String failure, Profile profile) {
    public RunSummary(Status.Run run, List<Totals> functions, List<Totals> workers, String failure) {
        this(run, functions, workers, failure, Profile.NONE);
    }

    /**
     * @param name of the function or the worker
     * @param executions how many bodies were started
     */
    public record Totals(String name, long requests, long executions, long cpuNanos, long resultBytes) {}

    /** The bodies started, over all functions. */
    public long executions() {
        return functions.stream().mapToLong(Totals::executions).sum();
    }
}
