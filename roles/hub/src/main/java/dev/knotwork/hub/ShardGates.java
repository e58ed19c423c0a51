package dev.knotwork.hub;

import static dev.knotwork.protocol.relay.Claims.COMMIT_HEAD_BYTES;

import dev.knotwork.hub.HubClaims.Merged;
import dev.knotwork.protocol.CommitGate;
import dev.knotwork.protocol.relay.Claims;
import dev.knotwork.protocol.relay.KeyQueue;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Keeps the commits that a hub has on their way to each shard within its share of what a shard will take.
 *
 * <p>Each shard has its own gates, so that one without a leader holds up no other. Small values count too, since a hub
 * has very many. They have a gate apart, so that they do not queue behind another run's large ones.
 */
final class ShardGates {
    /** For one gate. It is enough for a slow shard to notice, and stop granting. */
    private static final long MOST_BYTES = 24 << 20;

    static final int GONE = -1;

    interface LoneSender {
        /** Sends a lone claim's commit that has waited. Returns the size of its value, or {@link #GONE} if it is lone no more. */
        int send(long high, long low);
    }

    private static final class Gate {
        final KeyQueue lone = new KeyQueue();
        final SequencedSet<Merged> waiting = new LinkedHashSet<>();
        long bytes;
    }

    private final List<Gate> gates = new ArrayList<>();
    private final Consumer<Merged> sendLate;
    private final LoneSender sendLone;
    private final long[] key = new long[2];
    private long smallLimit = smallShareOf(1);
    private long largeLimit = MOST_BYTES;

    /** @param sendLate sends a commit that has waited */
    ShardGates(Consumer<Merged> sendLate, LoneSender sendLone) {
        this.sendLone = sendLone;
        this.sendLate = sendLate;
    }

    void shareAmong(int hubs) {
        smallLimit = smallShareOf(hubs);
        largeLimit = Math.min(MOST_BYTES, Claims.SHARED_BYTES / Math.max(1, hubs));
    }

    /** The limit for small values by key at each of so many hubs, and also for those in its workers' sections. */
    static long smallShareOf(int hubs) {
        return Claims.SHARED_BYTES / 2 / Math.max(1, hubs);
    }

    private long limitFor(int valueBytes) {
        return valueBytes < CommitGate.LARGE_BYTES ? smallLimit : largeLimit;
    }

    /** Returns whether the caller should send the key's commit now. If not, it is sent later. */
    boolean admit(int shard, Merged merged) {
        boolean admitted = admitAtOnce(shard, merged.valueBytes, merged.hurried);
        if (!admitted) {
            hold(shard, merged);
        }
        return admitted;
    }

    /** Queues a commit that was not admitted. */
    void hold(int shard, Merged merged) {
        gate(shard, merged.valueBytes).waiting.add(merged);
    }

    /** The same for a lone claim's, which is small. */
    void holdLone(int shard, long high, long low) {
        gate(shard, 0).lone.add(high, low);
    }

    /** Counts a commit as sent, unless it would have to wait. Hurried ones have a little more room. Returns whether it did. */
    boolean admitAtOnce(int shard, int valueBytes, boolean hurried) {
        Gate gate = gate(shard, valueBytes);
        long limit = limitFor(valueBytes);
        if (gate.bytes >= limit + (hurried ? limit / 8 : 0)) {
            return false;
        }
        gate.bytes += COMMIT_HEAD_BYTES + valueBytes;
        return true;
    }

    /** A key that was offered to {@link #admit} is saved, perhaps through another hub. */
    void end(int shard, Merged merged) {
        Gate gate = gate(shard, merged.valueBytes);
        if (gate.waiting.isEmpty() || !gate.waiting.remove(merged)) {
            endSent(shard, merged.valueBytes);
        }
    }

    /** A commit that was sent is saved. */
    void endSent(int shard, int valueBytes) {
        Gate gate = gate(shard, valueBytes);
        long limit = limitFor(valueBytes);
        gate.bytes -= COMMIT_HEAD_BYTES + valueBytes;
        while (gate.bytes < limit && !gate.waiting.isEmpty()) {
            Merged next = gate.waiting.removeFirst();
            gate.bytes += COMMIT_HEAD_BYTES + next.valueBytes;
            sendLate.accept(next);
        }
        while (gate.bytes < limit && !gate.lone.isEmpty()) {
            gate.lone.take(key);
            int sent = sendLone.send(key[0], key[1]);
            gate.bytes += sent == GONE ? 0 : COMMIT_HEAD_BYTES + sent;
        }
    }

    /** Forgets one shard's commits, which are about to be repeated to its new leader. */
    void clear(int shard) {
        for (int i = 2 * shard; i < Math.min(2 * shard + 2, gates.size()); i++) {
            gates.set(i, new Gate());
        }
    }

    void clear() {
        gates.clear();
    }

    private Gate gate(int shard, int valueBytes) {
        int index = 2 * shard + (valueBytes < CommitGate.LARGE_BYTES ? 0 : 1);
        while (gates.size() <= index) {
            gates.add(new Gate());
        }
        return gates.get(index);
    }
}
