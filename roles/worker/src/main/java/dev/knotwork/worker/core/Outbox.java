package dev.knotwork.worker.core;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.SectionMessage;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.protocol.relay.Patience;
import dev.knotwork.protocol.section.Sections;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends to the hub with each run's patience, and times how long claims take to be answered. */
final class Outbox {
    /** A longer wait is an outage, and says nothing of the next round trip. */
    private static final long LONGEST_SAMPLE_NANOS = 200_000_000;

    final AnswerGate answers = new AnswerGate();

    /** Those of the present link. */
    Sections sections;

    private final Uplink uplink;
    private @Nullable Call timed;
    private long timedAt;

    /** The time of the scheduler's present turn. */
    long now;

    /** A claim's usual round trip, with all the lingering on its way. */
    long roundTrip = 1_000_000;

    /** About the best round trip of late: what one takes when everybody hurries. */
    long bestRoundTrip = 1_000_000;

    /** About the worst round trip of the last few hundred, which as a rule is one that met a server's pause. */
    long worstRoundTrip = 1_000_000;

    /** The patience of the last message that was not hurried, which is what the hub believes this worker can afford. */
    long lastPatience;

    /** How many times the usual work a frame should carry. It is more than 1 where frames are dear. */
    final int batching;

    /** The cluster is on this machine, so the servers use the cores that this worker leaves idle. */
    final boolean local;

    /** Some run is large, or has more work here than the slots can take, so its frames are to stay patient while another run waits. */
    boolean busy;

    private long order;

    Outbox(Uplink uplink, int batching, boolean local) {
        this.local = local;
        this.batching = batching;
        this.uplink = uplink;
        sections = new Sections(uplink::send);
    }

    /** A link to a hub has opened, on which all must be repeated by key. */
    void opened() {
        sections = new Sections(uplink::send);
    }

    /** @param repeat sends again, by key, whatever went in sections for some keys */
    void received(SectionMessage message, Consumer<Predicate<Key>> repeat) {
        if (message instanceof SectionMessage.Terms terms) {
            sections.heard(terms);
        } else if (message instanceof SectionMessage.RepeatShard lost) {
            received(new SectionMessage.RepeatShards(List.of(lost.shard())), repeat);
        } else if (message instanceof SectionMessage.RepeatShards lost) {
            repeat.accept(sections.leadersChanged(lost.shards()));
            lost.shards().forEach(shard -> uplink.send(new SectionMessage.ShardRepeated(shard), 0));
        }
    }

    boolean isBackedUp() {
        return uplink.isBackedUp();
    }

    long worker() {
        return uplink.number();
    }

    String workerName() {
        return uplink.name();
    }

    /** A number that is higher than any before, for keeping calls in the order in which they came. */
    long nextOrder() {
        return ++order;
    }

    void send(Message message, WorkerRun run) {
        send(message, run.hurry.patienceFor(run.window.patience));
    }

    void send(Message message, long patience) {
        if (message instanceof KeyMessage.Release || message instanceof KeyMessage.Fail) {
            sections.flush(((KeyMessage) message).key());
        }
        long spent = spend(patience);
        sections.urge(spent);
        uplink.send(message, spent);
    }

    private long spend(long patience) {
        lastPatience = patience == Patience.AT_ONCE ? lastPatience : patience;
        return busy ? Math.max(patience, Patience.AT_ONCE) : patience;
    }

    /**
     * Returns whether it went in a section, and so must be repeated if its shard changes leader.
     *
     * @param lone see {@link Callee#isLone}
     */
    boolean claim(long high, long low, WorkerRun run, boolean lone) {
        long patience = run.hurry.patienceFor(run.window.patience);
        boolean inSection = lone && sections.claim(high, low, spend(patience));
        if (!inSection) {
            send(new KeyMessage.Claim(new Key(high, low)), patience);
        }
        return inSection;
    }

    /** @param inSection what {@link #claim} said, unless the key has been repeated since */
    void commit(long high, long low, byte[] value, int checksum, WorkerRun run, boolean inSection) {
        long patience = run.hurry.patienceFor(run.window.patience);
        if (!inSection || !sections.commit(high, low, value, checksum, spend(patience))) {
            send(new KeyMessage.Commit(new Key(high, low), value), patience);
        }
    }

    void claim(Call call) {
        if (call.isHurried) {
            send(new KeyMessage.Claim(call.key()), Patience.AT_ONCE);
            return;
        }
        if (timed == null || timed.state != Call.State.ASKED) {
            timed = call;
            timedAt = now;
        }
        call.inSection |= claim(call.key().high(), call.key().low(), call.run, call.callee.isLone());
    }

    void answered(Call call) {
        if (call == timed) {
            timed = null;
            long sample = Math.min(now - timedAt, LONGEST_SAMPLE_NANOS);
            roundTrip += (sample - roundTrip) / 8;
            worstRoundTrip = Math.max(sample, worstRoundTrip - worstRoundTrip / 256);
            bestRoundTrip = Math.min(Math.max(sample, 100_000), bestRoundTrip + bestRoundTrip / 256);
        }
    }
}
