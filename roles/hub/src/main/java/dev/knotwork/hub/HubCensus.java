package dev.knotwork.hub;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Census;
import dev.knotwork.protocol.NodeMessage.Counted;
import dev.knotwork.protocol.NodeMessage.Epoch;
import dev.knotwork.protocol.NodeMessage.Holding;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A hub's part in a {@link Census}. In the first round it asks each shard, after whose answer no retired value is still on
 * its way here. It then empties its cache, and asks its workers and clients. In the last round it only asks those again.
 * Links keep their order, so a question arrives after every value that was sent before it.
 */
final class HubCensus {
    /** A worker that left this lately may be between two hubs. It would miss the census, and have to restart. */
    private static final long MOVE_NANOS = 2_000_000_000L;

    private final Upstream control;
    private final Shards shards;
    private final HubClaims claims;
    private final Relays relays;
    private final EpochGate gate;

    private final Set<Link> below = new LinkedHashSet<>();
    private final Set<Upstream> awaitedShards = new HashSet<>();
    private final Set<Link> awaited = new HashSet<>();
    private @Nullable Census census;
    private boolean answered;
    private long unsettledUntil;

    HubCensus(Upstream control, Shards shards, HubClaims claims, Relays relays, EpochGate gate) {
        this.control = control;
        this.shards = shards;
        this.claims = claims;
        this.relays = relays;
        this.gate = gate;
    }

    /** A worker or a client has come. */
    void opened(Link link) {
        below.add(link);
        if (census != null && census.round() == Census.FIRST && awaitedShards.isEmpty()) {
            link.send(census, 0);
        }
    }

    void closed(Link link, long now) {
        below.remove(link);
        boolean worker = link.hello().role() == Hello.Role.WORKER;
        if (worker) {
            unsettledUntil = now + MOVE_NANOS;
        }
        boolean wasAwaited = awaited.remove(link);
        // One that has heard the last round believes that it was counted.
        if (census != null && (worker || (wasAwaited && census.round() == Census.LAST))) {
            fail(census);
        } else if (wasAwaited) {
            answerIfAllHave();
        }
    }

    /** Whether the last round still waits for this link, which may therefore name the epoch before. */
    boolean awaits(Link link) {
        return awaited.contains(link);
    }

    /** Takes a round from the control leader. */
    void begin(Census round, long now) {
        census = round;
        answered = false;
        awaited.clear();
        if (round.round() == Census.LAST) {
            gate.enter(round.epoch());
            askBelow(round);
        } else if (now < unsettledUntil || shards.count() == 0) {
            fail(round);
        } else {
            gate.censusBegins(round.epoch());
            for (int number = 0; number < shards.count(); number++) {
                Upstream shard = shards.get(number);
                shard.closeOtherCandidates();
                awaitedShards.add(shard);
                shard.send(round, 0);
            }
        }
    }

    /** The census is over, whether or not it succeeded. */
    void end() {
        if (census != null) {
            census = null;
            awaited.clear();
            awaitedShards.clear();
            below.forEach(link -> link.send(new Epoch(gate.epoch()), 0));
        }
    }

    void newShardLeader(Upstream shard) {
        if (census != null && awaitedShards.contains(shard)) {
            shard.send(census, 0);
        }
    }

    void fromShard(Upstream shard, Counted counted) {
        if (census != null && isSound(census, counted) && awaitedShards.remove(shard) && awaitedShards.isEmpty()) {
            claims.clearCache();
            askBelow(census);
        }
    }

    void fromBelow(Link link, Message message) {
        if (census == null) {
            return;
        }
        if (message instanceof Holding holding) {
            control.send(holding, 0);
        } else if (message instanceof Counted counted && isSound(census, counted) && awaited.remove(link)) {
            answerIfAllHave();
        }
    }

    /** Whether it answers this round in full. One that answers it in part fails the census. */
    private boolean isSound(Census round, Counted counted) {
        if (counted.answers(round) && !counted.whole()) {
            fail(round);
        }
        return counted.answers(round) && counted.whole();
    }

    private void askBelow(Census round) {
        reportUnsaved(round);
        awaited.addAll(below);
        below.forEach(link -> link.send(round, 0));
        answerIfAllHave();
    }

    private void answerIfAllHave() {
        if (census != null && !answered && awaited.isEmpty()) {
            answered = true;
            relays.flush();
            reportUnsaved(census);
            control.send(new Counted(census.epoch(), census.round(), true), 0);
        }
    }

    /** A value is saved even if its sender has gone. */
    private void reportUnsaved(Census round) {
        Holding.of(round.epoch(), claims.namesInUnsaved()).forEach(holding -> control.send(holding, 0));
    }

    private void fail(Census round) {
        control.send(new Counted(round.epoch(), round.round(), false), 0);
    }
}
