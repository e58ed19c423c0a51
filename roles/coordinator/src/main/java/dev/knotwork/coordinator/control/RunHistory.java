package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.RunRecord;
import dev.knotwork.protocol.Since;
import dev.knotwork.protocol.Status;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * The ledger's rows about past runs: how each ended, what it threw with no client there, and where its {@link RunRecord} is. A row stays until the results of its
 * time are forgotten. If there are too many, whoever has most loses their oldest. Any thread may call it.
 *
 * <p>A row's key is its kind and run, its time and its user, so that keeping it takes no JSON.
 */
final class RunHistory {
    static final String TABLE = "history";

    private static final long MOST_BYTES = 24 << 20;
    private static final String ENDED = "e";
    private static final String RECORD = "r";
    private static final String THROWN = "t";

    /** A {@link Status.Run} in the form that is stored. */
    record Ended(
            String id,
            String name,
            String user,
            Status.State state,
            long accepted,
            long finished,
            long expected,
            long executions,
            long startedMillis,
            double seconds,
            @Since(2) long contained) {
        Status.Run status() {
            return new Status.Run(
                    id,
                    name,
                    user,
                    state,
                    accepted,
                    finished,
                    expected,
                    executions,
                    startedMillis,
                    seconds,
                    0,
                    contained);
        }
    }

    private record Kept(String name, long millis, String user, Change.Row row) {}

    private final long mostBytes;
    private final NavigableMap<String, Kept> byName = new TreeMap<>();

    /** Each user's, least recently changed first. */
    private final Map<String, SequencedMap<String, Kept>> byUser = new TreeMap<>();

    private long bytes;

    RunHistory() {
        this(MOST_BYTES);
    }

    RunHistory(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    static Change.Row row(Status.Run run) {
        Ended ended = new Ended(
                run.id(),
                run.name(),
                run.user(),
                run.state(),
                run.accepted(),
                run.finished(),
                run.expected(),
                run.executions(),
                run.startedMillis(),
                run.seconds(),
                run.contained());
        return row(ENDED + run.id(), millisOf(run), run.user(), ended);
    }

    static Change.Row row(Status.Run run, String failure) {
        return row(THROWN + run.id(), millisOf(run), run.user(), failure);
    }

    private static long millisOf(Status.Run run) {
        return run.startedMillis() + (long) (run.seconds() * 1000);
    }

    static Change.Row row(String run, long millis, RunRecord record) {
        return row(RECORD + run, millis, record.user(), record);
    }

    private static Change.Row row(String name, long millis, String user, Object value) {
        return UserTables.row(TABLE, name + " " + millis + " " + user, value);
    }

    synchronized void put(Change.Row row) {
        String[] words = row.key().split(" ", 3);
        Kept kept = new Kept(words[0], Long.parseLong(words[1]), words[2], row);
        Optional.ofNullable(byName.get(kept.name)).ifPresent(this::remove);
        byName.put(kept.name, kept);
        byUser.computeIfAbsent(kept.user, _ -> new LinkedHashMap<>()).put(kept.name, kept);
        bytes += row.size();
        while (bytes > mostBytes) {
            remove(byUser.values().stream()
                    .max(Comparator.comparingInt(Map::size))
                    .orElseThrow()
                    .firstEntry()
                    .getValue());
        }
    }

    synchronized void forgetBefore(long millis) {
        byName.values().stream().filter(kept -> kept.millis < millis).toList().forEach(this::remove);
    }

    private void remove(Kept kept) {
        byName.remove(kept.name);
        byUser.computeIfPresent(kept.user, (_, own) -> {
            own.remove(kept.name);
            return own.isEmpty() ? null : own;
        });
        bytes -= kept.row.size();
    }

    synchronized Optional<RunRecord> recordOf(String run) {
        return Optional.ofNullable(byName.get(RECORD + run)).map(kept -> Json.read(kept.row.json(), RunRecord.class));
    }

    synchronized Optional<String> failureOf(long run) {
        return Optional.ofNullable(byName.get(THROWN + HexFormat.of().toHexDigits(run)))
                .map(kept -> Json.read(kept.row.json(), String.class));
    }

    /** So many of the ended runs whose ids come after this text. */
    synchronized List<Status.Run> after(String id, int most) {
        return byName.subMap(ENDED + id, false, RECORD, false).values().stream()
                .limit(most)
                .map(kept -> Json.read(kept.row.json(), Ended.class).status())
                .toList();
    }

    /** In an order that makes the same history again. */
    synchronized List<Change.Row> all() {
        return byUser.values().stream()
                .flatMap(own -> own.values().stream())
                .map(Kept::row)
                .toList();
    }
}
