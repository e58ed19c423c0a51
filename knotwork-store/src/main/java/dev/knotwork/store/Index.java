package dev.knotwork.store;

import dev.knotwork.values.Key;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys in the log. The newest are in a table that is filling, the next in one that is spilling, and the rest in
 * runs. Every method is for a writer or a reader of the {@link Guard}, and only a writer changes anything.
 */
final class Index implements Closeable {
    /** How many searches to {@link #prefetch} before making them. */
    static final int PREFETCH_WINDOW = 64;

    private static final int FIRST_CAPACITY = 4096;

    private final Guard guard;
    private final Limits limits;
    private final Log log;

    private RecentTable filling;
    private @Nullable RecentTable spilling;
    private @Nullable RecentTable spare;

    /** Each partition's runs, oldest first. */
    private final IndexRun[][] runs = new IndexRun[Hashes.PARTITIONS][0];

    Index(Guard guard, Limits limits, Log log, long indexedTo) {
        this.guard = guard;
        this.limits = limits;
        this.log = log;
        filling = new RecentTable(Math.min(FIRST_CAPACITY, limits.recentKeys()), indexedTo);
    }

    /** The key's value, if it has a record at or after a log position. */
    byte @Nullable [] find(Key key, long from) throws IOException {
        return find(key, from, Long.MAX_VALUE);
    }

    /** The same, for a record that is also before another position. */
    byte @Nullable [] find(Key key, long from, long to) throws IOException {
        long hash = Hashes.of(key);
        byte[] value = read(filling.positions(hash), key, from, to);
        if (value == null && spilling != null) {
            value = read(spilling.positions(hash), key, from, to);
        }
        IndexRun[] candidates = runs[Hashes.partition(hash)];
        for (int i = candidates.length - 1; value == null && i >= 0; i--) {
            if (candidates[i].summary().mayHold(hash)) {
                value = read(candidates[i].positions(hash), key, from, to);
            }
        }
        return value;
    }

    /** Starts the cache misses of some searches together. The loops are tight so that the processor sees far ahead. */
    void prefetch(long[] hashes, int from, int to) {
        long sum = filling.touch(hashes, from, to) + (spilling == null ? 0 : spilling.touch(hashes, from, to));
        for (int i = from; i < to; i++) {
            for (IndexRun run : runs[Hashes.partition(hashes[i])]) {
                sum += run.summary().touch(hashes[i]);
            }
        }
        consume(sum);
    }

    /** Java cannot prefetch, but it can read into a branch that the processor runs past and the compiler must keep. */
    private static void consume(long read) {
        if (read == Long.MIN_VALUE) {
            Thread.onSpinWait();
        }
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
    boolean isFull(int count, long position) {
        return filling.count() > 0
                && (filling.count() + count > limits.recentKeys()
                        || position - filling.start() > limits.recentLogBytes());
    }

    /** Starts a new table at this log position. The last one must have finished spilling. */
    void startSpill(long position) {
        RecentTable fresh = spare == null ? new RecentTable(filling.capacity(), position) : spare.reusedFrom(position);
        spare = null;
        guard.swap(() -> {
            spilling = filling;
            filling = fresh;
        });
    }

    @Nullable
    RecentTable spilling() {
        return spilling;
    }

    /** Puts runs in the place of the spilling table. */
    void finishSpill(List<IndexRun> spilled) {
        guard.swap(() -> {
            spilled.forEach(this::add);
            spare = spilling;
            spilling = null;
        });
    }

    /** Indexes the batch at this log position. */
    void add(Frame batch, long position) {
        reserve(batch.count());
        ByteBuffer body = batch.body();
        long[] hashes = new long[PREFETCH_WINDOW];
        int[] offsets = new int[PREFETCH_WINDOW];
        for (int at = 0; at < body.limit(); ) {
            int count = 0;
            for (; count < PREFETCH_WINDOW && at < body.limit(); count++, at += Records.size(body, at)) {
                hashes[count] = Records.hash(body, at);
                offsets[count] = at;
            }
            consume(filling.touch(hashes, 0, count));
            for (int i = 0; i < count; i++) {
                filling.add(hashes[i], position + Frame.HEADER_BYTES + offsets[i]);
            }
        }
    }

    private void reserve(int count) {
        RecentTable old = filling;
        if (old.count() + count > old.capacity()) {
            RecentTable grown =
                    old.grownTo(Math.max(old.count() + count, Math.min(4 * old.capacity(), limits.recentKeys())));
            guard.swap(() -> filling = grown);
            old.close();
        }
    }

    /** Adds its partition's newest run. There must be no reader. */
    void add(IndexRun run) {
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

    List<IndexRun> runs() {
        return Arrays.stream(runs).flatMap(Arrays::stream).toList();
    }

    /** The runs cover the log up to this position. */
    long indexedTo() {
        return (spilling == null ? filling : spilling).start();
    }

    @Override
    public void close() throws IOException {
        for (RecentTable table : Arrays.asList(filling, spilling, spare)) {
            if (table != null) {
                table.close();
            }
        }
        for (IndexRun run : runs()) {
            run.close();
        }
    }
}
