package dev.knotwork.hub;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.NodeMessage.Repeated;
import dev.knotwork.protocol.SectionMessage;
import dev.knotwork.protocol.SectionMessage.Enrol;
import dev.knotwork.protocol.SectionMessage.ForWorker;
import dev.knotwork.protocol.SectionMessage.Referred;
import dev.knotwork.protocol.SectionMessage.Relayed;
import dev.knotwork.protocol.SectionMessage.RepeatShard;
import dev.knotwork.protocol.SectionMessage.RepeatShards;
import dev.knotwork.protocol.SectionMessage.Section;
import dev.knotwork.protocol.SectionMessage.ShardRepeated;
import dev.knotwork.protocol.SectionMessage.Terms;
import dev.knotwork.protocol.SectionMessage.Verdict;
import dev.knotwork.protocol.SectionMessage.WorkerGone;
import dev.knotwork.protocol.SectionMessage.WorkerLate;
import dev.knotwork.protocol.SectionMessage.WorkerRelieved;
import dev.knotwork.protocol.relay.Patience;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Passes workers' sections to the shards unread, and the verdicts back. A hub knows nothing of the keys in them, so it tells
 * the leaders how each such worker fares, and has the workers repeat themselves to a new leader.
 */
final class SectionRelay {
    private static final class Sender {
        final Link link;
        final int number;

        /** The shards that it has been asked to repeat, and has not yet. One may be here twice. */
        final List<Integer> owed = new ArrayList<>();

        /** What the leaders have been told. */
        boolean late;

        Sender(Link link, int number) {
            this.link = link;
            this.number = number;
        }
    }

    private final Shards shards;
    private final Workers workers;
    private final HubClaims claims;
    private final Map<Link, Sender> byLink = new LinkedHashMap<>();
    private final Map<Integer, Sender> byNumber = new HashMap<>();

    /** The shards whose leaders have yet to be told that all is repeated. */
    private final BitSet repeating = new BitSet();

    private int lastNumber;
    private int shardCount;
    private long unsavedBytes;
    private long claimCount;

    SectionRelay(Shards shards, Workers workers, HubClaims claims) {
        this.shards = shards;
        this.workers = workers;
        this.claims = claims;
    }

    /** How many claims have gone up in sections, and not come back. */
    long claims() {
        return claimCount;
    }

    /** The shards have been dialled, for a cluster with so many hubs. */
    void learn(int hubs) {
        if (shardCount != shards.count() && shardCount > 0) {
            // Their sections are for the wrong shards. They repeat all on their next links.
            byLink.keySet().forEach(workers::close);
            byLink.clear();
            byNumber.clear();
            repeating.clear();
        }
        shardCount = shards.count();
        unsavedBytes = ShardGates.smallShareOf(hubs);
        tellTerms();
    }

    private void tellTerms() {
        if (shardCount > 0) {
            byLink.keySet().forEach(link -> link.send(new Terms(shardCount, unsavedBytes / byLink.size()), 0));
        }
    }

    void fromWorker(Link worker, SectionMessage message) {
        Sender sender = byLink.get(worker);
        switch (message) {
            case Section section
            when sender != null -> {
                claimCount += section.claims();
                shards.get(section.address())
                        .send(
                                new Section(sender.number, section.claims(), section.body()),
                                Patience.inBulk(Patience.upFrom(worker)));
            }
            case ShardRepeated done
            when sender != null -> {
                sender.owed.remove((Integer) done.shard());
                endRepeats();
            }
            case Enrol _ when sender == null -> enrol(worker);
            default -> {}
        }
    }

    private void enrol(Link worker) {
        Sender sender = new Sender(worker, ++lastNumber);
        byLink.put(worker, sender);
        byNumber.put(sender.number, sender);
        reconsider();
        tellTerms();
    }

    /** A worker has said something by key. If it gives the key up, it may hold that through a section. */
    void copy(Link worker, KeyMessage message) {
        boolean givesUp = message instanceof KeyMessage.Release || message instanceof KeyMessage.Fail;
        Sender sender = givesUp && shardCount > 0 ? byLink.get(worker) : null;
        if (sender != null) {
            shards.get(message.key().shard(shardCount))
                    .send(new Relayed(sender.number, message), Patience.inBulk(Patience.upFrom(worker)));
        }
    }

    void fromLeader(ForWorker answer) {
        Sender sender = byNumber.get(answer.worker());
        if (sender == null) {
            return;
        }
        switch (answer) {
            case Verdict verdict -> sender.link.send(verdict, Patience.inBulk(Patience.downTo(sender.link)));
            case Relayed relayed -> Patience.sendDown(sender.link, relayed.message());
            case Referred claim -> {
                claimCount--;
                claims.received(sender.link, new KeyMessage.Claim(claim.key()));
            }
        }
    }

    /** Some shards have new leaders, which have been told what the hub itself knows. Each is told when the workers have followed. */
    void repeat(BitSet changed) {
        List<Integer> numbers = changed.stream().boxed().toList();
        for (Sender sender : byLink.values()) {
            sender.owed.addAll(numbers);
            if (Level.inForce() >= 2) {
                sender.link.send(new RepeatShards(numbers), 0);
            } else {
                numbers.forEach(shard -> sender.link.send(new RepeatShard(shard), 0));
            }
            if (sender.late) {
                numbers.forEach(shard -> shards.get(shard).send(new WorkerLate(sender.number, true), 0));
            }
        }
        repeating.or(changed);
        endRepeats();
    }

    /** Nobody waits for a late worker. */
    private void endRepeats() {
        BitSet done = (BitSet) repeating.clone();
        byLink.values().stream().filter(sender -> !sender.late).forEach(sender -> sender.owed.forEach(done::clear));
        repeating.andNot(done);
        done.stream().forEach(shard -> shards.get(shard).send(new Repeated(), 0));
    }

    /** Some worker may have become late, or have been heard again. */
    void reconsider() {
        for (Sender sender : byLink.values()) {
            if (sender.late != workers.isLate(sender.link)) {
                sender.late = !sender.late;
                shards.tellAll(new WorkerLate(sender.number, sender.late));
            }
        }
        endRepeats();
    }

    void revoke(Link worker, Loss loss) {
        Sender sender = byLink.get(worker);
        if (sender != null) {
            shards.tellAll(new WorkerRelieved(sender.number, loss));
        }
    }

    void closed(Link worker, Loss loss) {
        Sender sender = byLink.remove(worker);
        if (sender != null) {
            byNumber.remove(sender.number);
            shards.tellAll(new WorkerGone(sender.number, loss));
            endRepeats();
            tellTerms();
        }
    }
}
