package dev.knotwork.coordinator.control;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.Usage;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** What workers have told of one run: their totals for each function, and the end of what it printed. */
final class Tally {
    private static final int MAX_LOG_CHARS = 64 * 1024;
    private static final int ROW_BYTES = 256;
    private static final int ENOUGH_CALLS = 10;

    private final Map<Long, Source> sources = new LinkedHashMap<>();
    private final Set<Long> unrecorded = new LinkedHashSet<>();
    private final StringBuilder log = new StringBuilder();
    final Profiler profiler = new Profiler();

    /** An earlier leader's totals, in case the ledger has had no room for the rows. */
    private List<RunSummary.Totals> inherited = List.of();

    private long executions;

    private int rows;

    // What is not in its user's usage yet.
    private long unbilledNanos;
    private long unbilledBytes;

    private boolean isLogRecorded = true;

    /** The figures of one worker, from when it heard of the run until it forgot it. It is stored as {@link Json}. */
    record Source(String worker, Map<String, Row> functions) {}

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Row(long requests, long executions, long cpuNanos, long resultBytes) {}

    /** One that was overtaken on its way through another hub is ignored. */
    void add(Report report, Usage usage) {
        long key = report.incarnation() + usage.series();
        Row row = new Row(usage.requests(), usage.executions(), usage.cpuNanos(), usage.resultBytes());
        Source source = sources.get(key);
        Row old = source == null ? null : source.functions.get(usage.function());
        if (put(key, report.worker(), usage.function(), row)) {
            unbilledNanos += row.cpuNanos() - (old == null ? 0 : old.cpuNanos());
            unbilledBytes += row.resultBytes() - (old == null ? 0 : old.resultBytes());
            unrecorded.add(key);
        }
    }

    /** Returns whether that changed anything. */
    private boolean put(long key, String worker, String function, Row row) {
        Map<String, Row> own = sources.computeIfAbsent(key, _ -> new Source(worker, new LinkedHashMap<>())).functions;
        Row old = own.get(function);
        if (old != null && (old.equals(row) || isOlder(row, old))) {
            return false;
        }
        own.put(function, row);
        rows += old == null ? 1 : 0;
        executions += row.executions() - (old == null ? 0 : old.executions());
        return true;
    }

    /** What has changed since this was last asked, for the next leader. */
    List<Change.Part> record(long run) {
        List<Change.Part> parts = new ArrayList<>();
        for (long key : unrecorded) {
            parts.add(new Change.Part(
                    run, Change.Part.Kind.USAGE, key, Json.write(Objects.requireNonNull(sources.get(key)))));
        }
        unrecorded.clear();
        if (!isLogRecorded) {
            isLogRecorded = true;
            parts.add(new Change.Part(run, Change.Part.Kind.LOG, 0, log().getBytes(StandardCharsets.UTF_8)));
        }
        profiler.record(run).ifPresent(parts::add);
        parts.removeIf(part -> part.size() > Change.MAX_BYTES);
        return parts;
    }

    void addContent(long bytes) {
        unbilledBytes += bytes;
    }

    /** Enters what is new in a user's usage. The change belongs with those of {@link #record}. */
    Optional<Change> bill(String user, UsageBook usage) {
        Optional<Change> change = unbilledNanos == 0 && unbilledBytes == 0
                ? Optional.empty()
                : Optional.of(usage.add(user, unbilledNanos, unbilledBytes));
        unbilledNanos = 0;
        unbilledBytes = 0;
        return change;
    }

    boolean isRecorded() {
        return isLogRecorded && unbilledBytes == 0 && unrecorded.isEmpty() && profiler.isRecorded();
    }

    /** Takes what an earlier leader recorded. */
    void restore(Change.Part part) {
        if (part.isProfile()) {
            profiler.restore(part);
        } else if (part.kind() == Change.Part.Kind.LOG) {
            log.append(new String(part.bytes(), StandardCharsets.UTF_8));
        } else {
            Source source = Json.read(part.bytes(), Source.class);
            source.functions.forEach((function, row) -> put(part.key(), source.worker, function, row));
        }
    }

    /** Requests can fall as bodies end, so they decide only if no work lies between the two. */
    private static boolean isOlder(Row usage, Row other) {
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
        Stream.concat(inherited.stream(), totals((_, function) -> function).stream())
                .forEach(totals -> latest.merge(
                        totals.name(), totals, (old, next) -> next.executions() < old.executions() ? old : next));
        return latest.values().stream()
                .sorted(Comparator.comparingLong(RunSummary.Totals::cpuNanos).reversed())
                .toList();
    }

    /** See {@link Symptoms.Timings}. */
    OptionalLong usualNanos(String function, String otherThan) {
        List<Row> elsewhere = sources.values().stream()
                .filter(source -> !source.worker.equals(otherThan))
                .flatMap(source -> Stream.ofNullable(source.functions.get(function)))
                .filter(row -> row.resultBytes() > 0)
                .toList();
        long begun = elsewhere.stream().mapToLong(Row::executions).sum();
        return begun < ENOUGH_CALLS
                ? OptionalLong.empty()
                : OptionalLong.of(elsewhere.stream().mapToLong(Row::cpuNanos).sum() / begun);
    }

    void print(String text) {
        log.append(text);
        isLogRecorded = false;
        if (log.length() > 2 * MAX_LOG_CHARS) {
            log.delete(0, log.length() - MAX_LOG_CHARS).trimToSize();
        }
    }

    String log() {
        return log.substring(Math.max(0, log.length() - MAX_LOG_CHARS));
    }

    /** Roughly the memory that it takes. */
    long bytes() {
        return (long) ROW_BYTES * rows + log.capacity() + profiler.bytes();
    }

    RunSummary summary(Status.Run run, String failure) {
        return new RunSummary(run, functions(), totals((worker, _) -> worker), failure, profiler.profile());
    }

    private List<RunSummary.Totals> totals(BiFunction<String, String, String> nameOf) {
        Map<String, RunSummary.Totals> totals = new TreeMap<>();
        sources.values()
                .forEach(source -> source.functions.forEach((function, usage) -> {
                    String name = nameOf.apply(source.worker, function);
                    RunSummary.Totals sum = totals.getOrDefault(name, new RunSummary.Totals(name, 0, 0, 0, 0));
                    totals.put(
                            name,
                            new RunSummary.Totals(
                                    name,
                                    sum.requests() + usage.requests(),
                                    sum.executions() + usage.executions(),
                                    sum.cpuNanos() + usage.cpuNanos(),
                                    sum.resultBytes() + usage.resultBytes()));
                }));
        return new ArrayList<>(totals.values());
    }
}
