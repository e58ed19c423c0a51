package dev.knotwork.coordinator.shard;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.relay.Pending;
import dev.knotwork.store.forget.Marks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks up claimed keys among a shard's older results on other threads, so that no other claim waits for the disk.
 *
 * <p>A value must not be passed on after the shard has told a census that it is retired. So if forgetting has moved on
 * during a read, the read is repeated. Answers are given only in {@link #tick}, so a leader that has stepped down gives none.
 */
final class ColdReads {
    /** A solid-state disk serves this many reads in about the time of one. */
    private static final int MOST_JOBS = 16;

    private static final int JOB_KEYS = 64;

    /** A job stops once it has read this much, which bounds the memory of all. */
    private static final int JOB_BYTES = 1 << 20;

    /** Waking a reader costs more than a read from the page cache, so keys wait this long for company if their askers can. */
    private static final long GATHER_NANOS = 5_000_000;

    private static final long NEVER = Long.MAX_VALUE;

    interface Listener {
        void read(Pending pending, Link asker, byte @Nullable [] value);
    }

    private record Read(Pending pending, Link asker) {}

    private final class ReadBatch implements Runnable {
        final List<Read> reads;
        final List<byte @Nullable []> values = new ArrayList<>();
        final Marks marks = results.marks();

        @Nullable
        Throwable failure;

        ReadBatch(List<Read> reads) {
            this.reads = reads;
        }

        @Override
        public void run() {
            try {
                for (int bytes = 0; values.size() < reads.size() && bytes < JOB_BYTES; ) {
                    byte[] value = results.get(reads.get(values.size()).pending.key());
                    values.add(value);
                    bytes += value == null ? 0 : value.length;
                }
            } catch (RuntimeException | Error e) {
                failure = e;
            }
            loop.execute(() -> finished.add(this));
        }
    }

    private final Loop loop;
    private final Results results;
    private final Listener listener;
    private final Map<Link, ArrayDeque<Pending>> waiting = new LinkedHashMap<>();
    private final ArrayDeque<ReadBatch> finished = new ArrayDeque<>();
    private int underWay;

    /** The least of those that have come in this turn. */
    private long patience = NEVER;

    private long due = NEVER;

    ColdReads(Loop loop, Results results, Listener listener) {
        this.loop = loop;
        this.results = results;
        this.listener = listener;
    }

    void add(Pending pending, Link asker) {
        patience = Math.min(patience, pending.hurried ? 0 : Math.min(asker.patience(), GATHER_NANOS));
        if (pending.hurried) {
            queueOf(asker).addFirst(pending);
        } else {
            queueOf(asker).add(pending);
        }
    }

    /** Returns when to call it again. */
    long tick(long now) {
        for (ReadBatch job; (job = finished.poll()) != null; ) {
            underWay--;
            finish(job);
        }
        due = patience == NEVER ? due : Math.min(due, now + patience);
        patience = NEVER;
        if (now < due) {
            return due;
        }
        start();
        due = waiting.isEmpty() ? NEVER : now;
        return NEVER;
    }

    private void finish(ReadBatch job) {
        if (job.failure instanceof Error error) {
            throw error;
        } else if (job.failure instanceof RuntimeException exception) {
            throw exception;
        }
        int done = job.marks.equals(results.marks()) ? job.values.size() : 0;
        for (int i = 0; i < done; i++) {
            listener.read(job.reads.get(i).pending, job.reads.get(i).asker, job.values.get(i));
        }
        for (Read left : job.reads.subList(done, job.reads.size()).reversed()) {
            queueOf(left.asker).addFirst(left.pending);
            patience = 0;
        }
    }

    /** Reads for a hub only while it keeps up with its answers. One that is served goes behind the others. */
    private void start() {
        List<Read> reads = new ArrayList<>();
        int most = (MOST_JOBS - underWay) * JOB_KEYS;
        for (Link asker : List.copyOf(waiting.keySet())) {
            if (reads.size() < most && !asker.isBackedUp()) {
                ArrayDeque<Pending> queue = queueOf(asker);
                while (reads.size() < most && !queue.isEmpty()) {
                    reads.add(new Read(queue.removeFirst(), asker));
                }
                waiting.remove(asker);
                if (!queue.isEmpty()) {
                    waiting.put(asker, queue);
                }
            }
        }
        for (int from = 0; from < reads.size(); from += JOB_KEYS) {
            underWay++;
            results.readers().execute(new ReadBatch(reads.subList(from, Math.min(reads.size(), from + JOB_KEYS))));
        }
    }

    private ArrayDeque<Pending> queueOf(Link asker) {
        return waiting.computeIfAbsent(asker, _ -> new ArrayDeque<>());
    }
}
