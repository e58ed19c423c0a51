package dev.knotwork.store.index;

import dev.knotwork.store.Sighting;
import dev.knotwork.store.base.Folder;
import dev.knotwork.store.base.Hashes;
import dev.knotwork.store.base.Limits;
import dev.knotwork.store.base.StoreLocks;
import dev.knotwork.store.log.Frame;
import dev.knotwork.store.log.Log;
import dev.knotwork.store.log.Records;
import dev.knotwork.values.Key;
import dev.knotwork.values.Prefetch;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys in the log. The newest are in a table that is filling, the next in one that is spilling, and the rest in
 * runs. Callers hold the {@link StoreLocks} as a writer or a reader, and only a writer changes anything.
 */
public final class Index implements Closeable {
    /** How many searches to prefetch before making them. */
    static final int WINDOW = 64;

    private static final int FIRST_CAPACITY = 4096;

    private final StoreLocks guard;
    private final Limits limits;
    private final Log log;
    private final BloomBatchProbe screen = new BloomBatchProbe();

    private final NextTable next = new NextTable();

    private RecentTable filling;
    private @Nullable RecentTable spilling;

    /**
     * The last table that spilled, until the next spill needs its memory. Runs have all its keys too, but without it a
     * run's latest results would be ten times as dear to read from the moment of a spill.
     */
    private @Nullable RecentTable spilled;

    /** Each partition's runs, oldest first. */
    private final IndexRun[][] runs = new IndexRun[Hashes.PARTITIONS][0];

    /** Null until the first search since the last spill, and so as a rule on a follower. */
    private volatile @Nullable AbsentHashes absent;

    public Index(StoreLocks guard, Limits limits, Log log, long indexedTo) {
        this.guard = guard;
        this.limits = limits;
        this.log = log;
        filling = new RecentTable(Math.min(FIRST_CAPACITY, limits.recentKeys()), indexedTo);
    }

    /** Opens the runs. If it fails, {@link #close} releases those that it did open. */
    public void load(Folder folder, List<RunInfo> infos) throws IOException {
        for (RunInfo info : infos) {
            add(IndexRun.open(folder.run(info.id()), info));
        }
    }

    /** The key's value, if it has a record at or after a log position. */
    public byte @Nullable [] find(Key key, long from) throws IOException {
        return find(key, from, Long.MAX_VALUE);
    }

    /** The same, for a record that is also before another position. */
    public byte @Nullable [] find(Key key, long from, long before) throws IOException {
        // A batch is indexed just before it is appended.
        long to = Math.min(before, log.end());
        long hash = Hashes.of(key);
        byte[] value = read(filling.positions(hash), key, from, to);
        if (value == null && spilling != null) {
            value = read(spilling.positions(hash), key, from, to);
        }
        if (value == null && spilled != null) {
            value = read(spilled.positions(hash), key, from, to);
        }
        IndexRun[] candidates = runs[Hashes.partition(hash)];
        boolean inRuns = false;
        for (int i = candidates.length - 1; value == null && i >= 0; i--) {
            long[] positions = candidates[i].positions(hash);
            inRuns |= positions.length > 0;
            value = read(positions, key, from, to);
        }
        AbsentHashes known = absent;
        if (value == null && !inRuns && known != null) {
            known.add(hash);
        }
        return value;
    }

    /** The value of the key's last record between two positions. A key has several only if some are retired or ended. */
    public byte @Nullable [] findNewest(Key key, long from, long before) throws IOException {
        long hash = Hashes.of(key);
        TreeSet<Long> positions = new TreeSet<>();
        for (RecentTable table : Arrays.asList(filling, spilling)) {
            if (table != null) {
                Arrays.stream(table.positions(hash)).forEach(positions::add);
            }
        }
        for (IndexRun run : runs[Hashes.partition(hash)]) {
            Arrays.stream(run.positions(hash)).forEach(positions::add);
        }
        return read(positions.reversed().stream().mapToLong(Long::longValue).toArray(), key, from, before);
    }

    /** Tests up to 64 hashes, and brings the records of the recent ones into the processor's cache. */
    public Sighting sight(long[] hashes) throws IOException {
        prefetch(hashes);
        long[] positions = new long[hashes.length];
        long recent = 0;
        long older = 0;
        AbsentHashes known = absentHashes();
        for (int i = 0; i < hashes.length; i++) {
            positions[i] = filling.anyPosition(hashes[i]);
            if (positions[i] < 0 && spilling != null) {
                positions[i] = spilling.anyPosition(hashes[i]);
            }
            if (positions[i] >= 0 && log.mayNeedDisk(positions[i])) {
                older |= 1L << i;
            } else if (positions[i] >= 0) {
                recent |= 1L << i;
            } else if (mayBeInRuns(hashes[i])) {
                older |= 1L << i;
            } else {
                known.add(hashes[i]);
            }
        }
        if (older != 0 && spilled != null) {
            Prefetch.keep(spilled.prefetch(hashes, 0, hashes.length));
            for (long rest = older; rest != 0; rest &= rest - 1) {
                int i = Long.numberOfTrailingZeros(rest);
                positions[i] = spilled.anyPosition(hashes[i]);
                recent |= log.isInMemory(positions[i]) ? 1L << i : 0;
            }
        }
        log.prefetch(positions);
        return new Sighting(recent, older & ~recent);
    }

    private AbsentHashes absentHashes() {
        AbsentHashes known = absent;
        if (known == null) {
            known = new AbsentHashes(limits.recentKeys());
            absent = known;
        }
        return known;
    }

    /** Whether some run's filter lets this hash through. */
    private boolean mayBeInRuns(long hash) throws IOException {
        for (IndexRun run : runs[Hashes.partition(hash)]) {
            if (run.filter().firstBlock(hash) >= 0) {
                return true;
            }
        }
        return false;
    }

    /** Starts the cache misses of some searches together. The loops are tight so that the processor sees far ahead. */
    private void prefetch(long[] hashes) {
        Readahead.warm(hashes, hashes.length, runs);
        prefetchRecent(hashes, 0, hashes.length);
        long sum = 0;
        for (long hash : hashes) {
            for (IndexRun run : runs[Hashes.partition(hash)]) {
                sum += run.filter().prefetch(hash);
            }
        }
        Prefetch.keep(sum);
    }

    /** The same, for the tables alone. */
    void prefetchRecent(long[] hashes, int from, int to) {
        Prefetch.keep(
                filling.prefetch(hashes, from, to) + (spilling == null ? 0 : spilling.prefetch(hashes, from, to)));
    }

    /** See {@link BloomBatchProbe#test}. For the writer. */
    boolean[] screen(long[] hashes, int count) throws IOException {
        return screen.test(hashes, count, runs, absent);
    }

    private byte @Nullable [] read(long[] positions, Key key, long from, long to) throws IOException {
        for (long position : positions) {
            byte[] value = position < from || position >= to ? null : log.value(position, key);
            if (value != null) {
                return value;
            }
        }
        return null;
    }

    /** Whether the table must start to spill before it takes the batch at this log position. */
    public boolean isFull(int count, long position) {
        return filling.count() > 0
                && (filling.count() + count > limits.recentKeys()
                        || position - filling.start() > limits.recentLogBytes());
    }

    /**
     * Starts a new table at this log position. The last one must have finished spilling. As a rule it takes the memory
     * of the one that spilled before, which is much cheaper than having the system fault in as much again.
     */
    public void startSpill(long position) {
        RecentTable spare = spilled;
        guard.swap(() -> spilled = null);
        RecentTable fresh = spare == null ? next.take(filling.capacity() / 8, position) : spare.reusedFrom(position);
        guard.swap(() -> {
            spilling = filling;
            filling = fresh;
        });
    }

    public boolean isSpilling() {
        return spilling != null;
    }

    @Nullable
    RecentTable spilling() {
        return spilling;
    }

    /** Puts runs in the place of the spilling table. */
    void finishSpill(List<IndexRun> written) {
        guard.swap(() -> {
            written.forEach(this::add);
            absent = null;
            spilled = spilling;
            spilling = null;
        });
    }

    /** Indexes a batch in which no record loses, at this position of the log. */
    public void add(Frame batch, long position) {
        ByteBuffer body = batch.body();
        long[] hashes = new long[WINDOW];
        long[] positions = new long[WINDOW];
        long start = position + batch.bodyOffset();
        for (int at = 0; at < body.limit(); ) {
            int count = 0;
            for (; count < WINDOW && at < body.limit(); at += Records.size(body, at)) {
                hashes[count] = Records.hash(body, at);
                positions[count++] = start + at;
            }
            filling.addAll(hashes, positions, count);
        }
    }

    void add(long hash, long position) {
        filling.add(hash, position);
    }

    /** Adds the entry unless one of the tables has its hash. */
    boolean addUnlessRecent(long hash, long position) {
        return (spilling == null || spilling.positions(hash).length == 0) && filling.addIfUnknown(hash, position);
    }

    /** Where the filling table has this hash, be that in the log or beyond its end. */
    long[] newestPositions(long hash) {
        return filling.positions(hash);
    }

    /** Makes room for so many entries to be added. */
    public void reserve(int count) {
        RecentTable old = filling;
        int needed = old.count() + count;
        if (needed <= old.capacity()) {
            // The next table is a larger one, or the second of the two that take turns.
            if (needed > old.capacity() / 2 && spilling == null && spilled == null) {
                next.prepare(Math.min(4 * old.capacity(), limits.recentKeys()));
            }
            return;
        }
        int capacity = Math.max(needed, Math.min(4 * old.capacity(), limits.recentKeys()));
        // Once a table has been full it goes to that size at once, since malloc would keep the memory of each step.
        RecentTable full = spilling != null ? spilling : spilled;
        RecentTable grown = next.take(full == null ? capacity : Math.max(capacity, full.capacity()), old.start());
        old.copyTo(grown);
        guard.swap(() -> filling = grown);
        old.close();
    }

    /** Adds its partition's newest run. There must be no reader. */
    private void add(IndexRun run) {
        IndexRun[] old = runs[run.info().partition()];
        IndexRun[] more = Arrays.copyOf(old, old.length + 1);
        more[old.length] = run;
        runs[run.info().partition()] = more;
    }

    /** Puts at most one run in the place of some neighbours, which the caller then closes. */
    void replace(List<IndexRun> old, List<IndexRun> merged) {
        int partition = old.getFirst().info().partition();
        List<IndexRun> changed = new ArrayList<>(runs(partition));
        changed.addAll(changed.indexOf(old.getFirst()), merged);
        changed.removeAll(old);
        guard.swap(() -> runs[partition] = changed.toArray(IndexRun[]::new));
    }

    List<IndexRun> runs(int partition) {
        return List.of(runs[partition]);
    }

    private List<IndexRun> runs() {
        return Arrays.stream(runs).flatMap(Arrays::stream).toList();
    }

    public List<RunInfo> infos() {
        return runs().stream().map(IndexRun::info).toList();
    }

    List<IndexRun> currentRuns() throws IOException {
        guard.beginRead();
        try {
            return runs();
        } finally {
            guard.endRead();
        }
    }

    /** The runs cover the log up to this position. */
    public long indexedTo() {
        return (spilling == null ? filling : spilling).start();
    }

    @Override
    public void close() throws IOException {
        next.close();
        for (RecentTable table : Arrays.asList(filling, spilling, spilled)) {
            if (table != null) {
                table.close();
            }
        }
        for (IndexRun run : runs()) {
            run.close();
        }
    }
}
