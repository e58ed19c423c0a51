package dev.knotwork.coordinator.control;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.values.content.Recomputable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the control group replicates: the unfinished jobs, the latest runs, the workers, the salts and the epoch. Any thread may call it. */
public final class Ledger {
    /** How many runs without jobs are remembered. */
    static final int HISTORY = 300;

    /** How many cancels are remembered. Each was a command of its own. */
    private static final int MOST_CANCELS = 100_000;

    /** Least recently changed first. */
    private final SequencedMap<Long, Change.Header> headers = new LinkedHashMap<>();

    private final Map<Long, Map<Long, Change.Added>> jobs = new HashMap<>();

    /** The latest last. An order that is repeated after a lost reply keeps its place. */
    @GuardedBy("this")
    private final SequencedMap<String, Change.Salt> salts = new LinkedHashMap<>();

    private final Map<Long, Change.Details> details = new HashMap<>();

    @GuardedBy("this")
    private final Map<Long, Change.Submitted> submissions = new LinkedHashMap<>();

    @GuardedBy("this")
    private final Map<String, Change.Name> names = new LinkedHashMap<>();

    @GuardedBy("this")
    private final SequencedSet<Change.Cancelled> cancels = new LinkedHashSet<>();

    final UserTables users = new UserTables();
    final RunHistory history = new RunHistory();
    final OrderMark orders = new OrderMark();
    private final RunParts parts = new RunParts();

    @GuardedBy("this")
    private Change.@Nullable Workers workers;

    @GuardedBy("this")
    private Change.@Nullable Hubs hubs;

    @GuardedBy("this")
    private long epoch;

    @GuardedBy("this")
    private long latestCensus;

    @GuardedBy("this")
    private long retentionSeconds;

    @GuardedBy("this")
    private int stripesInUse = 1;

    @GuardedBy("this")
    private int level;

    /** Applies a committed entry, or one of a {@link #snapshot}. */
    public synchronized void apply(ByteBuffer entry) throws IOException {
        for (Change change : Change.fromEntry(entry)) {
            orders.note(change);
            switch (change) {
                case Change.Header header -> {
                    headers.putLast(header.run(), header);
                    if (header.cancelled()) {
                        jobs.remove(header.run());
                    }
                    forgetOldest();
                }
                case Change.Cancelled cancel -> {
                    if (cancels.add(cancel) && cancels.size() > MOST_CANCELS) {
                        cancels.removeFirst();
                    }
                }
                case Change.Submitted latest ->
                    submissions.compute(latest.run(), (_, _) -> latest.json().length == 0 ? null : latest);
                case Change.Details latest -> {
                    if (headers.containsKey(latest.run())) {
                        details.put(latest.run(), latest);
                    }
                }
                case Change.Part part -> {
                    if (headers.containsKey(part.run())) {
                        parts.put(part);
                    }
                }
                case Change.Row row when row.table().equals(RunHistory.TABLE) -> history.put(row);
                case Change.Row row
                when row.table().equals(Upgrade.TABLE) -> level = Math.max(level, Json.read(row.json(), Integer.class));
                case Change.Row row -> users.put(row);
                case Change.Workers latest -> workers = latest;
                case Change.Hubs latest -> hubs = latest;
                case Change.Name name -> names.put(name.address(), name);
                case Change.Salt salt -> {
                    Change.Salt old = salts.get(salt.function());
                    if (old == null
                            || (Recomputable.isCut(salt.function())
                                    ? salt.number() > old.number()
                                    : !salt.equals(old))) {
                        salts.putLast(salt.function(), salt);
                        if (salt.function().equals(Recomputable.FORGOTTEN)) {
                            history.forgetBefore(salt.number());
                        }
                    }
                }
                case Change.Epoch next -> epoch = next.number();
                case Change.CensusBegun begun -> latestCensus = begun.number();
                case Change.Retention rule -> retentionSeconds = rule.seconds();
                case Change.StripesInUse stripes -> stripesInUse = Math.max(stripesInUse, stripes.count());
                case Change.Added added ->
                    jobs.computeIfAbsent(added.run(), unused -> new LinkedHashMap<>())
                            .put(added.job(), added);
                case Change.Finished finished -> {
                    parts.remove(finished.run(), Change.Part.Kind.ANSWERED, finished.job());
                    parts.remove(finished.run(), Change.Part.Kind.WITHDRAWN, finished.job());
                    jobs.computeIfPresent(finished.run(), (unused, unfinished) -> {
                        unfinished.remove(finished.job());
                        return unfinished.isEmpty() ? null : unfinished;
                    });
                }
            }
        }
    }

    /** Stands for an entry, where the log goes on after a loss. */
    public void resumed() {
        users.put(Hold.row(Hold.State.HELD));
    }

    /** Throws unless an entry is sound. */
    public static void check(ByteBuffer entry) throws IOException {
        Change.fromEntry(entry);
    }

    /** Entries that bring an empty ledger to this state. */
    public Stream<byte[]> snapshot() {
        return Stream.of(
                        List.of(
                                new Change.Epoch(epoch()),
                                new Change.CensusBegun(latestCensus()),
                                new Change.Retention(retentionSeconds()),
                                new Change.StripesInUse(stripesInUse())),
                        level() == 0 ? List.<Change>of() : List.of(Upgrade.row(level())),
                        salts(),
                        names(),
                        cancels(),
                        users.all(),
                        history.all(),
                        workers().stream().toList(),
                        submissions(),
                        hubs().stream().toList(),
                        contents())
                .<Change>flatMap(List::stream)
                .map(change -> Change.toEntry(List.of(change)));
    }

    /** Whether any accepted call is unfinished. */
    public synchronized boolean hasUnfinishedWork() {
        return !jobs.isEmpty()
                || submissions.values().stream()
                        .anyMatch(each -> Submission.of(each).end() == null);
    }

    /** The level in force, or 0 if none has been written. */
    public synchronized int level() {
        return level;
    }

    synchronized boolean hasRuns() {
        return !headers.isEmpty();
    }

    synchronized List<Change.Salt> salts() {
        return List.copyOf(salts.values());
    }

    synchronized List<Change.Name> names() {
        return List.copyOf(names.values());
    }

    synchronized List<Change.Submitted> submissions() {
        return List.copyOf(submissions.values());
    }

    synchronized boolean wasCancelled(long run) {
        return cancels.contains(new Change.Cancelled(run));
    }

    private synchronized List<Change.Cancelled> cancels() {
        return List.copyOf(cancels);
    }

    synchronized Optional<Change.Workers> workers() {
        return Optional.ofNullable(workers);
    }

    synchronized Optional<Change.Hubs> hubs() {
        return Optional.ofNullable(hubs);
    }

    synchronized long epoch() {
        return epoch;
    }

    synchronized long latestCensus() {
        return Math.max(epoch, latestCensus);
    }

    synchronized int stripesInUse() {
        return stripesInUse;
    }

    synchronized long retentionSeconds() {
        return retentionSeconds;
    }

    /** Each run's header, followed by its details, its unfinished jobs in the order of their acceptance, and its parts. */
    synchronized List<Change> contents() {
        List<Change> contents = new ArrayList<>();
        headers.forEach((run, header) -> {
            contents.add(header);
            Optional.ofNullable(details.get(run)).ifPresent(contents::add);
            contents.addAll(jobs.getOrDefault(run, Map.of()).values());
            contents.addAll(parts.of(run));
        });
        return contents;
    }

    private void forgetOldest() {
        Iterator<Long> oldest = headers.keySet().iterator();
        while (headers.size() - jobs.size() > HISTORY) {
            Long run = oldest.next();
            if (!jobs.containsKey(run)) {
                details.remove(run);
                parts.removeAll(run);
                oldest.remove();
            }
        }
    }
}
