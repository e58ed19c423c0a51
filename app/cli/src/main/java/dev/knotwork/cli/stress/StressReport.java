package dev.knotwork.cli.stress;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.knotwork.cli.text.Table;
import dev.knotwork.cli.text.Units;
import dev.knotwork.protocol.RunSummary;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;

/**
 * What happened in a run of the stress model. Its components are the fields of {@code stress --json}.
 *
 * @param requests the calls that the model asks for, duplicates included
 * @param cores what efficiency divides by: all of this machine's for a local cluster, or else the workers' slots
 * @param busyShare how much of the slots' time went into calls
 * @param leastBusyShare the least busy worker's time in calls for each slot, over the mean
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
record StressReport(
        String digest,
        boolean correct,
        double wallSeconds,
        long distinctCalls,
        long executions,
        double callsPerSecond,
        double efficiency,
        long rounds,
        double nanosPerRound,
        int cores,
        int workers,
        int slots,
        double busyShare,
        double leastBusyShare,
        double longestStallSeconds,
        long requests,
        long valuations,
        long seed,
        int portfolios,
        int scenarios,
        int cost,
        String expectedDigest,
        String run) {

    private static final int MOST_WORKERS_LISTED = 16;

    /** @param latecomers how many of those workers came after the start */
    void print(List<RunSummary.Totals> byWorker, long latecomers, PrintWriter out) {
        line(out, "Digest", "%s, %s", digest, correct ? "correct" : "WRONG: it should be " + expectedDigest);
        line(
                out,
                "Time",
                "%.2f s for %,d valuations; longest stall %s",
                wallSeconds,
                valuations,
                Units.time(longestStallSeconds));
        line(out, "Calls", "%,d distinct, %,.0f a second; %,d executed", distinctCalls, callsPerSecond, executions);
        line(
                out,
                "Duplicates saved",
                "%,d of %,d requests (%s)",
                requests - distinctCalls,
                requests,
                Units.percent(1 - (double) distinctCalls / requests));
        line(
                out,
                "Efficiency",
                "%s of %d cores (%s of useful CPU)",
                Units.percent(efficiency),
                cores,
                Units.time(rounds * nanosPerRound / 1e9));
        line(
                out,
                "Workers",
                "%d with %d slots, which were in calls for %s of the time; the least busy did %s of the mean",
                workers,
                slots,
                Units.percent(busyShare),
                Units.percent(leastBusyShare));
        if (latecomers > 0) {
            line(out, "Joined later", "%d more, which the line above leaves out", latecomers);
        }
        if (executions < distinctCalls) {
            out.println(
                    "Fewer calls executed than are distinct: results of this seed were already saved, or a worker was lost.");
        }
        if (!byWorker.isEmpty()) {
            out.println();
            Table table = new Table("WORKER", ">EXECUTIONS", ">CPU");
            byWorker.stream()
                    .limit(MOST_WORKERS_LISTED)
                    .forEach(worker -> table.add(
                            worker.name(), Units.count(worker.executions()), Units.time(worker.cpuNanos() / 1e9)));
            table.print(out);
        }
        if (byWorker.size() > MOST_WORKERS_LISTED) {
            out.println("and " + (byWorker.size() - MOST_WORKERS_LISTED) + " more");
        }
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static void line(PrintWriter out, String title, String format, Object... values) {
        out.printf("%-18s%s%n", title, String.format(Locale.ROOT, format, values));
    }
}
