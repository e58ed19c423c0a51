package dev.knotwork.coordinator.shard;

import dev.knotwork.coordinator.member.Appends;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.replication.Group;
import dev.knotwork.store.log.Batch;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Groups commits into Raft entries. An entry leaves when it is {@linkplain Linger due}, or so large that waiting would
 * save nothing more. A small one also waits until none is under way.
 */
final class Committer {
    private static final int SMALL_BYTES = 128 * 1024;
    private static final int LARGE_BYTES = 512 * 1024;
    private static final int MAX_UNDER_WAY = 4;

    /** An entry is closed at this size, which leaves room for the value that crosses it. */
    private static final int FULL_BYTES = Group.MAX_ENTRY_BYTES / 2;

    /** What a result adds to an entry beside its value, at most. */
    private static final int HEAD_BYTES = 25;

    private final Appends appends;
    private final Linger linger;
    private final InstantSource calendar;
    private final Results results;
    private final Consumer<List<Saved>> onSaved;
    private final ArrayDeque<Commit> queue = new ArrayDeque<>();
    private final Batch batch = new Batch();
    private long queuedBytes;
    private long sentBytes;

    /** The time of this turn. */
    private long now;

    Committer(Appends appends, Linger linger, InstantSource calendar, Results results, Consumer<List<Saved>> onSaved) {
        this.linger = linger;
        this.appends = appends;
        this.calendar = calendar;
        this.results = results;
        this.onSaved = onSaved;
    }

    void add(Commit commit, long patience) {
        queue.add(commit);
        queuedBytes += size(commit);
        linger.hurry(patience);
    }

    /** The size of all that is not yet applied. */
    long bytes() {
        return queuedBytes + sentBytes;
    }

    /** Returns when to call it again. */
    long tick(long now) {
        this.now = now;
        long next = appends.tick(now);
        long due = linger.due(now);
        while (hasRoom() && (now >= due || queuedBytes >= LARGE_BYTES)) {
            send();
        }
        if (queue.isEmpty()) {
            linger.emptied();
        }
        return hasRoom() ? Math.min(next, due) : next;
    }

    /** Whether there is an entry to send, and those under way allow it. */
    private boolean hasRoom() {
        return !queue.isEmpty() && appends.underWay() < (queuedBytes < SMALL_BYTES ? 1 : MAX_UNDER_WAY);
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
        linger.sent(now);
        long losses = results.losses();
        appends.append(batch.finish(calendar.millis()), () -> {
            sentBytes -= bytes;
            linger.took(now - sentAt);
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
