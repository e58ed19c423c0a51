package dev.knotwork.store.index;

import dev.knotwork.store.base.Folder;
import dev.knotwork.store.base.Hashes;
import dev.knotwork.store.base.Limits;
import dev.knotwork.store.base.StoreLocks;
import dev.knotwork.store.log.Log;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The index's background work: it spills full tables to runs, merges runs so that a search meets few, and rewrites
 * those that point at forgotten results. One thread runs it, and only that thread adds or closes runs.
 */
public final class Merger implements Closeable {
    /** From this many entries on, a run may well have left the page cache. */
    private static final long LARGE_RUN = 2_000_000;

    /** With this many runs in a partition, merging goes before spilling, and so in the end before applying. */
    private static final int MAX_RUNS = 12;

    private final Folder folder;
    private final StoreLocks guard;
    private final Log log;
    private final Index index;
    private final FilterBudget filters;
    private final AtomicLong nextId;
    private final MergePace pace = new MergePace();

    /** How many runs the fullest partition had at the last look. */
    private int mostRuns;

    /** Runs that are written but not yet in the index. */
    private final List<IndexRun> made = new ArrayList<>();

    /** The inputs of the merges under way. */
    private final List<IndexRun> merging = new ArrayList<>();

    /** How many entries of a partition can have their filters in memory, or mapped. */
    private final long entriesInMemory;

    public Merger(Folder folder, StoreLocks guard, Log log, Index index, long nextRunId, Limits limits) {
        filters = new FilterBudget(guard, limits.filterBytes(), limits.mappedBytes());
        long filterBytes = limits.filterBytes() + limits.mappedBytes();
        entriesInMemory = filterBytes / FilterLines.BYTES * FilterLines.KEYS_PER_LINE / Hashes.PARTITIONS;
        this.folder = folder;
        this.guard = guard;
        this.log = log;
        this.index = index;
        nextId = new AtomicLong(nextRunId);
    }

    public long nextRunId() {
        return nextId.get();
    }

    /** Works until nothing is left to do. */
    public void run() throws IOException {
        work(Long.MAX_VALUE);
    }

    /**
     * Spills, and does the merges of up to so many entries. A merge of the largest runs takes minutes, and applying cannot
     * wait that long for a spill. So each merge calls this now and then, for the work that is much smaller than itself.
     */
    private void work(long mostEntries) throws IOException {
        while (true) {
            folder.sweep();
            boolean loading = filters.share(index.currentRuns());
            RecentTable spilling;
            List<IndexRun> due = List.of();
            int runsWhereDue = 0;
            mostRuns = 0;
            guard.beginRead();
            try {
                spilling = index.spilling();
                for (int partition = 0; partition < Hashes.PARTITIONS; partition++) {
                    List<IndexRun> runs = index.runs(partition);
                    mostRuns = Math.max(mostRuns, runs.size());
                    List<IndexRun> own = due(runs, mostEntries);
                    if (runs.size() > runsWhereDue && !own.isEmpty()) {
                        runsWhereDue = runs.size();
                        due = own;
                    }
                }
            } finally {
                guard.endRead();
            }
            if (spilling != null && (merging.isEmpty() ? runsWhereDue : mostRuns) < MAX_RUNS) {
                spill(spilling);
            } else if (!loading) {
                if (due.isEmpty()) {
                    return;
                }
                merge(due);
            }
        }
    }

    /** The runs of a partition that should become one, if any. */
    private List<IndexRun> due(List<IndexRun> runs, long mostEntries) {
        List<IndexRun> due = List.of();
        long newer = 0;
        long end = index.indexedTo();
        for (int i = runs.size() - 1; i >= 0; i--) {
            RunInfo run = runs.get(i).info();
            if (merging.contains(runs.get(i)) || newer + run.count() > mostEntries) {
                break;
            } else if (newer >= dueAt(run.count(), run.partition())) {
                due = runs.subList(i, runs.size());
            } else if (due.isEmpty() && isWorthCleaning(run.oldest(), end)) {
                due = List.of(runs.get(i));
            }
            newer += run.count();
            end = run.oldest();
        }
        return due;
    }

    /**
     * Whether a quarter of the stretch of log that a run covers is forgotten. Searches skip forgotten entries, so they
     * only take room, and a standing rule that cuts a little at a time must not have the largest runs rewritten each time.
     */
    private boolean isWorthCleaning(long oldest, long end) {
        return oldest < log.floor() && log.floor() - oldest >= (end - oldest) / 4;
    }

    /**
     * How many newer entries make a run due to be merged with them. Small runs wait until about four can become one,
     * which spares most of the writing. Large ones must be few, since each sends some absent keys to the disk. Those
     * whose filters cannot be in memory must be fewest, since each costs every search a read.
     *
     * <p>Partitions grow alike, so under one rule all their largest merges would come together. Each therefore scales the
     * rule by its own factor, from 0.7 to 1.4.
     */
    private long dueAt(long entries, int partition) {
        double factor = Math.pow(2, (double) partition / (Hashes.PARTITIONS - 1) - 0.5);
        return (long) Math.ceil(factor * (double) usuallyDueAt(entries));
    }

    private long usuallyDueAt(long entries) {
        if (entries > entriesInMemory) {
            return Math.max(1, Math.max(entries / 6, entriesInMemory / 2));
        }
        return entries < Math.min(LARGE_RUN, entriesInMemory / 4) ? entries * 5 / 2 : Math.ceilDiv(entries, 2);
    }

    private void spill(RecentTable table) throws IOException {
        Entries entries = new Entries(table.count() / (Hashes.PARTITIONS - 1));
        for (int partition = 0; partition < Hashes.PARTITIONS; partition++) {
            entries.clear();
            table.collect(partition, entries);
            if (entries.size() > 0) {
                entries.sort();
                made.add(write(entries));
            }
        }
        install(index::finishSpill);
    }

    private IndexRun write(Entries entries) throws IOException {
        try (RunWriter writer = new RunWriter(folder, nextId.getAndIncrement(), entries.size())) {
            for (int i = 0; i < entries.size(); i++) {
                writer.add(entries.hash(i), entries.position(i));
            }
            return writer.finish();
        }
    }

    private void merge(List<IndexRun> runs) throws IOException {
        long floor = log.floor();
        long entries = runs.stream().mapToLong(run -> run.info().count()).sum();
        RunCursor.Pause pause = () -> {
            pace.rest(mostRuns);
            work(entries / 4);
            pace.beginStep();
        };
        pace.beginStep();
        merging.addAll(runs);
        long count = countFrom(runs, floor, pause);
        if (count > 0) {
            made.add(RunWriter.merge(folder, nextId.getAndIncrement(), runs, floor, count, pause));
        }
        merging.removeAll(runs);
        install(merged -> index.replace(runs, merged));
        for (IndexRun run : runs) {
            run.close();
            folder.retire(run.file());
        }
    }

    private static long countFrom(List<IndexRun> runs, long floor, RunCursor.Pause pause) throws IOException {
        long count = 0;
        for (IndexRun run : runs) {
            if (run.info().oldest() >= floor) {
                count += run.info().count();
            } else {
                for (RunCursor cursor = new RunCursor(run, floor, pause);
                        cursor.hash != RunCursor.END;
                        cursor.advance()) {
                    count++;
                }
            }
        }
        return count;
    }

    private void install(Consumer<List<IndexRun>> change) throws IOException {
        guard.beginWrite();
        try {
            change.accept(made);
            made.clear();
        } finally {
            guard.endWrite();
        }
    }

    @Override
    public void close() throws IOException {
        for (IndexRun run : made) {
            run.close();
        }
    }
}
