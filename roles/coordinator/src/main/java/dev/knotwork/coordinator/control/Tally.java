package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.Usage;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** What workers have told of one run: their totals for each function, and the end of what it printed. */
final class Tally {
    private static final int MAX_LOG_CHARS = 64 * 1024;
    private static final int ROW_BYTES = 256;

    private final Map<Row, Usage> rows = new LinkedHashMap<>();
    private final StringBuilder log = new StringBuilder();

    private record Row(long incarnation, String worker, String function) {}

    /** Totals only grow, so one that was overtaken on its way through another hub is ignored. */
    void add(Report report, Usage usage) {
        rows.merge(
                new Row(report.incarnation(), report.worker(), usage.function()),
                usage,
                (old, latest) ->
                        latest.requests() < old.requests() || latest.executions() < old.executions() ? old : latest);
    }

    void print(String text) {
        log.append(text);
        if (log.length() > 2 * MAX_LOG_CHARS) {
            log.delete(0, log.length() - MAX_LOG_CHARS).trimToSize();
        }
    }

    String log() {
        return log.substring(Math.max(0, log.length() - MAX_LOG_CHARS));
    }

    /** Roughly the memory that it takes. */
    long bytes() {
        return (long) ROW_BYTES * rows.size() + log.capacity();
    }

    RunSummary summary(Status.Run run) {
        List<RunSummary.Totals> functions = totals(Row::function);
        functions.sort(Comparator.comparingLong(RunSummary.Totals::cpuNanos).reversed());
        return new RunSummary(run, functions, totals(Row::worker));
    }

    private List<RunSummary.Totals> totals(Function<Row, String> nameOf) {
        Map<String, RunSummary.Totals> totals = new TreeMap<>();
        rows.forEach((row, usage) -> {
            String name = nameOf.apply(row);
            RunSummary.Totals sum = totals.getOrDefault(name, new RunSummary.Totals(name, 0, 0, 0, 0));
            totals.put(
                    name,
                    new RunSummary.Totals(
                            name,
                            sum.requests() + usage.requests(),
                            sum.executions() + usage.executions(),
                            sum.cpuNanos() + usage.cpuNanos(),
                            sum.resultBytes() + usage.resultBytes()));
        });
        return new ArrayList<>(totals.values());
    }
}
