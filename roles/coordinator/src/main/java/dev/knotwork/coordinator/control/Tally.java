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
import java.util.stream.Stream;

/** What workers have told of one run: their totals for each function, and the end of what it printed. */
final class Tally {
    private static final int MAX_LOG_CHARS = 64 * 1024;
    private static final int ROW_BYTES = 256;

    private final Map<Row, Usage> rows = new LinkedHashMap<>();
    private final StringBuilder log = new StringBuilder();

    /** The totals that an earlier leader had. Workers that are still there report theirs again. */
    private List<RunSummary.Totals> inherited = List.of();

    private long executions;

    private record Row(long incarnation, String worker, String function) {}

    /** One that was overtaken on its way through another hub is ignored. */
    void add(Report report, Usage usage) {
        Row row = new Row(report.incarnation(), report.worker(), usage.function());
        Usage old = rows.get(row);
        if (old == null || !isOlder(usage, old)) {
            rows.put(row, usage);
            executions += usage.executions() - (old == null ? 0 : old.executions());
        }
    }

    /** Requests can fall as bodies end, so they decide only if no work lies between the two. */
    private static boolean isOlder(Usage usage, Usage other) {
        boolean sameWork = usage.executions() == other.executions() && usage.cpuNanos() == other.cpuNanos();
        return sameWork
                ? usage.requests() < other.requests()
                : usage.executions() < other.executions() || usage.cpuNanos() < other.cpuNanos();
    }

    void inherit(List<RunSummary.Totals> functions) {
        inherited = functions;
    }

    long executions() {
        return Math.max(
                executions,
                inherited.stream().mapToLong(RunSummary.Totals::executions).sum());
    }

    /** Each function's totals, most CPU first. */
    List<RunSummary.Totals> functions() {
        Map<String, RunSummary.Totals> latest = new TreeMap<>();
        Stream.concat(inherited.stream(), totals(Row::function).stream())
                .forEach(totals -> latest.merge(
                        totals.name(), totals, (old, next) -> next.executions() < old.executions() ? old : next));
        return latest.values().stream()
                .sorted(Comparator.comparingLong(RunSummary.Totals::cpuNanos).reversed())
                .toList();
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
        return new RunSummary(run, functions(), totals(Row::worker));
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
