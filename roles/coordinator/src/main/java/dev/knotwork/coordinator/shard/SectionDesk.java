package dev.knotwork.coordinator.shard;

import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.SectionMessage;
import dev.knotwork.protocol.SectionMessage.Referred;
import dev.knotwork.protocol.SectionMessage.Relayed;
import dev.knotwork.protocol.SectionMessage.Section;
import dev.knotwork.protocol.SectionMessage.WorkerGone;
import dev.knotwork.protocol.SectionMessage.WorkerLate;
import dev.knotwork.protocol.SectionMessage.WorkerRelieved;
import dev.knotwork.protocol.SectionReader;
import dev.knotwork.protocol.relay.Patience;
import dev.knotwork.store.Sighting;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes sections apart for a shard's leader. Their keys are handled a few dozen at a time, however thin the sections are, so
 * that the cache misses overlap.
 *
 * <p>A claim that the leader's short cut does not take is sent back to its hub. So duplicates are merged and cached there,
 * and a hot key has one waiter here for each hub.
 */
final class SectionDesk {
    private static final int ROWS = MessageBatch.CAPACITY;

    /** Claims or commits that wait to be handled together. */
    private static final class Rows {
        final long[] keys = new long[2 * ROWS];
        final int[] numbers = new int[ROWS];
        final @Nullable RemoteWorker[] senders = new RemoteWorker[ROWS];
        int size;

        RemoteWorker sender(int row) {
            return Objects.requireNonNull(senders[row]);
        }

        /** Empties it, and returns how many rows can still be read. */
        int take() {
            int taken = size;
            size = 0;
            return taken;
        }
    }

    final int shard;
    private final int shards;
    private final ShardLeader leader;
    private final Linger linger;
    private final Map<Link, Map<Integer, RemoteWorker>> workers = new HashMap<>();
    private final List<RemoteWorker> owed = new ArrayList<>();
    private final Rows claims = new Rows();
    private final Rows commits = new Rows();

    /** Those of {@link #commits}. */
    private final byte[][] values = new byte[ROWS][];

    SectionDesk(ShardLeader leader, Linger linger, int shard, int shards) {
        this.linger = linger;
        this.leader = leader;
        this.shard = shard;
        this.shards = shards;
    }

    void received(Link hub, SectionMessage message) {
        if (message instanceof Section section) {
            read(worker(hub, section.address()), section);
            return;
        }
        drain();
        switch (message) {
            case Relayed word -> leader.received(worker(hub, word.worker()), (Message) word.message());
            case WorkerLate news -> {
                worker(hub, news.worker()).late = news.late();
                leader.reconsider();
            }
            case WorkerRelieved news -> leader.revoke(Set.of(worker(hub, news.worker())), news.loss());
            case WorkerGone news -> {
                leader.closed(Set.of(worker(hub, news.worker())), news.loss());
                workersOf(hub).remove(news.worker());
                linger.addSenders(-1);
            }
            default -> {}
        }
    }

    private void read(RemoteWorker sender, Section section) {
        list(sender);
        SectionReader in = new SectionReader(section);
        while (in.nextClaim()) {
            add(claims, sender, in);
            sender.grants.received(in.number());
            if (claims.size == ROWS) {
                takeClaims();
            }
        }
        while (in.nextCommit()) {
            values[commits.size] = in.value();
            add(commits, sender, in);
            sender.wins.received(in.number());
            if (commits.size == ROWS) {
                drain();
            }
        }
    }

    private void add(Rows rows, RemoteWorker sender, SectionReader in) {
        if (new Key(in.high(), in.low()).shard(shards) != shard) {
            // The hub has the wrong number of shards, until the control leader tells it better.
            sender.hub.close();
            return;
        }
        rows.keys[2 * rows.size] = in.high();
        rows.keys[2 * rows.size + 1] = in.low();
        rows.numbers[rows.size] = in.number();
        rows.senders[rows.size++] = sender;
    }

    /** Handles all that waits. A key's claim comes before its commit. */
    void drain() {
        if (claims.size > 0) {
            takeClaims();
        }
        if (commits.size > 0) {
            takeCommits();
        }
    }

    private void takeClaims() {
        int size = claims.take();
        long[] keys = claims.keys;
        Sighting seen = leader.expectClaims(keys, 2 * size);
        for (int i = 0; i < size; i++) {
            RemoteWorker sender = claims.sender(i);
            if (!leader.takeClaim(sender, keys[2 * i], keys[2 * i + 1], claims.numbers[i], seen, i)) {
                sender.hub.send(
                        new Referred(sender.number, new Key(keys[2 * i], keys[2 * i + 1])),
                        Patience.inBulk(Patience.downTo(sender.hub)));
            }
        }
    }

    private void takeCommits() {
        int size = commits.take();
        long[] keys = commits.keys;
        leader.prefetch(keys, 0, 2 * size);
        for (int i = 0; i < size; i++) {
            RemoteWorker sender = commits.sender(i);
            long high = keys[2 * i];
            long low = keys[2 * i + 1];
            if (!leader.takeCommit(sender, high, low, commits.numbers[i], values[i])) {
                leader.received(sender, (Message) new Commit(new Key(high, low), values[i]));
            }
        }
    }

    /** Notes that a worker may be owed a verdict. */
    void list(RemoteWorker worker) {
        if (!worker.listed) {
            worker.listed = true;
            owed.add(worker);
        }
    }

    /**
     * Sends the verdicts that have been gathered.
     *
     * @param hasRoom whether workers may stop counting the commits that are answered by key, which may be unsaved yet
     */
    void answer(boolean hasRoom) {
        for (RemoteWorker worker : owed) {
            worker.grants.flush();
            worker.wins.flush();
            if (hasRoom) {
                worker.grants.passRest();
                worker.wins.passRest();
                worker.listed = false;
            }
        }
        if (hasRoom) {
            owed.clear();
        }
    }

    /** A hub's link, and those that lead through it. */
    Set<Link> withWorkers(Link hub) {
        Set<Link> links = new LinkedHashSet<>(workersOf(hub).values());
        links.add(hub);
        return links;
    }

    /** Forgets a hub's workers. Returns all the links that have closed with it. */
    Set<Link> closed(Link hub) {
        drain();
        Set<Link> links = withWorkers(hub);
        linger.addSenders(-workersOf(hub).size());
        workers.remove(hub);
        return links;
    }

    private Map<Integer, RemoteWorker> workersOf(Link hub) {
        return workers.computeIfAbsent(hub, _ -> new LinkedHashMap<>());
    }

    private RemoteWorker worker(Link hub, int number) {
        return workersOf(hub).computeIfAbsent(number, _ -> {
            linger.addSenders(1);
            return new RemoteWorker(this, hub, number);
        });
    }
}
