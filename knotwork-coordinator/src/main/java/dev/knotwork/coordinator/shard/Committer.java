package dev.knotwork.coordinator.shard;

import dev.knotwork.coordinator.member.Appends;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.relay.Patience;
import dev.knotwork.replication.Group;
import dev.knotwork.store.Batch;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Groups commits into Raft entries. An entry costs the group a millisecond or two of CPU however small it is, so a
 * small one leaves only when none is under way and its patience has run out. A large one leaves at once.
 */
final class Committer {
    private static final int LARGE_BYTES = 128 * 1024;
    private static final int MAX_UNDER_WAY = 4;

    /** An entry is closed at this size, which leaves room for the value that crosses it. */
    private static final int FULL_BYTES = Group.MAX_ENTRY_BYTES / 2;

    private static final long MAX_LINGER_NANOS = 320_000_000;

    /** The most that a slow group adds to the wait, whatever the workers can afford. */
    private static final long SLOW_LINGER_NANOS = 80_000_000;

    /** What a result adds to an entry beside its value, at most. */
    private static final int HEAD_BYTES = 25;

    private final Appends appends;
    private final InstantSource calendar;
    private final Results results;
    private final Consumer<List<Saved>> onSaved;
    private final ArrayDeque<Commit> queue = new ArrayDeque<>();
    private final Batch batch = new Batch();
    private long queuedBytes;
    private long sentBytes;

    /** The least patience heard in this turn of the loop. */
    private long patience = MAX_LINGER_NANOS;

    private long due = Long.MAX_VALUE;

    /** How long an entry has been taking, and the time of this turn. */
    private long appendNanos;

    private long now;

    Committer(Appends appends, InstantSource calendar, Results results, Consumer<List<Saved>> onSaved) {
        this.appends = appends;
        this.calendar = calendar;
        this.results = results;
        this.onSaved = onSaved;
    }

    void add(Commit commit, long patience) {
        queue.add(commit);
        queuedBytes += size(commit);
        hurry(patience);
    }

    /**
     * A hub with this much patience waits for a value that may be queued. A worker with any patience at all has other
     * work, so the wait is stretched to keep Raft's share of the CPU small, however slow the coordinators are.
     */
    void hurry(long patience) {
        long slow = Math.min(2 * appendNanos, SLOW_LINGER_NANOS);
        this.patience = Math.min(this.patience, patience == 0 ? 0 : Math.max(2 * Patience.ofWorkers(patience), slow));
    }

    /** The size of all that is not yet applied. */
    long bytes() {
        return queuedBytes + sentBytes;
    }

    /** Returns when to call it again. */
    long tick(long now) {
        this.now = now;
        long next = appends.tick(now);
        due = Math.min(due, now + patience);
        patience = MAX_LINGER_NANOS;
        while (!queue.isEmpty() && isReady(now)) {
            send();
        }
        if (queue.isEmpty()) {
            due = Long.MAX_VALUE;
        }
        return appends.underWay() == 0 ? Math.min(next, due) : next;
    }

    private boolean isReady(long now) {
        return queuedBytes >= LARGE_BYTES ? appends.underWay() < MAX_UNDER_WAY : appends.underWay() == 0 && now >= due;
    }

    private void send() {
        List<Commit> commits = new ArrayList<>(Math.min(queue.size(), FULL_BYTES / HEAD_BYTES));
        long before = queuedBytes;
        while (!queue.isEmpty() && before - queuedBytes < FULL_BYTES) {
            Commit commit = queue.removeFirst();
            batch.add(commit.key(), commit.value());
            commits.add(commit);
            queuedBytes -= size(commit);
        }
        long bytes = before - queuedBytes;
        sentBytes += bytes;
        long sentAt = now;
        long losses = results.losses();
        appends.append(batch.finish(calendar.millis()), () -> {
            sentBytes -= bytes;
            appendNanos += (Math.min(now - sentAt, SLOW_LINGER_NANOS) - appendNanos) / 8;
            // Nearly always no value lost, and then these are the stored ones without reading them back.
            boolean allWon = results.losses() == losses;
            commits.stream()
                    .<Saved>mapMulti((commit, saved) -> {
                        byte[] value = allWon ? commit.value() : results.get(commit.key());
                        if (value != null) {
                            saved.accept(new Saved(commit.key(), value));
                        } else {
                            // It lost to a value that has since been forgotten.
                            add(commit, 0);
                        }
                    })
                    .gather(Gatherers.windowFixed(Endpoint.LOOK_AHEAD))
                    .forEach(onSaved);
        });
    }

    private static int size(Commit commit) {
        return HEAD_BYTES + commit.value().length;
    }
}
