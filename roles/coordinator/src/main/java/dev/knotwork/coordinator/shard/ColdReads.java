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

    interface Listener {
        void read(Pending pending, Link asker, byte @Nullable [] value);
    }

    private final class ReadBatch implements Runnable {
        final Link asker;
        final List<Pending> keys = new ArrayList<>();
        final List<byte @Nullable []> values = new ArrayList<>();
        final Marks marks = results.marks();

        @Nullable
        Throwable failure;

        ReadBatch(Link asker) {
            this.asker = asker;
        }

        @Override
        public void run() {
            try {
                for (int bytes = 0; values.size() < keys.size() && bytes < JOB_BYTES; ) {
                    byte[] value = results.get(keys.get(values.size()).key());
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

    ColdReads(Loop loop, Results results, Listener listener) {
        this.loop = loop;
        this.results = results;
        this.listener = listener;
    }

    void add(Pending pending, Link asker) {
        if (pending.hurried) {
            queueOf(asker).addFirst(pending);
        } else {
            queueOf(asker).add(pending);
        }
    }

    void tick() {
        for (ReadBatch job; (job = finished.poll()) != null; ) {
            underWay--;
            finish(job);
        }
        if (!waiting.isEmpty()) {
            List.copyOf(waiting.keySet()).forEach(this::start);
        }
    }

    private void finish(ReadBatch job) {
        if (job.failure instanceof Error error) {
            throw error;
        } else if (job.failure instanceof RuntimeException exception) {
            throw exception;
        }
        int read = job.marks.equals(results.marks()) ? job.values.size() : 0;
        for (int i = 0; i < read; i++) {
            listener.read(job.keys.get(i), job.asker, job.values.get(i));
        }
        job.keys
                .subList(read, job.keys.size())
                .reversed()
                .forEach(key -> queueOf(job.asker).addFirst(key));
    }

    /** Reads for a hub only while it keeps up with its answers. One that is served goes behind the others. */
    private void start(Link asker) {
        if (underWay == MOST_JOBS || asker.isBackedUp()) {
            return;
        }
        ArrayDeque<Pending> queue = queueOf(asker);
        while (underWay < MOST_JOBS && !queue.isEmpty()) {
            ReadBatch job = new ReadBatch(asker);
            while (job.keys.size() < JOB_KEYS && !queue.isEmpty()) {
                job.keys.add(queue.removeFirst());
            }
            underWay++;
            results.readers().execute(job);
        }
        waiting.remove(asker);
        if (!queue.isEmpty()) {
            waiting.put(asker, queue);
        }
    }

    private ArrayDeque<Pending> queueOf(Link asker) {
        return waiting.computeIfAbsent(asker, _ -> new ArrayDeque<>());
    }
}
