package dev.knotwork.protocol;

import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.values.Key;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Limits the bytes of large values that a worker or a client has on their way to disk. Values can be made faster than
 * they are saved, and sending all at once, as on a new link, would keep a loop from its heartbeats and overfill every
 * queue. What waits here is in its sender's memory anyway.
 */
public final class CommitGate {
    /** The number of calls in flight bounds smaller ones well enough. */
    public static final int LARGE_BYTES = 4 * 1024;

    private static final long MOST_BYTES = 8 << 20;

    private final Consumer<Commit> sendLate;
    private final Map<Key, Integer> sent = new HashMap<>();
    private final SequencedMap<Key, Commit> waiting = new LinkedHashMap<>();
    private long bytes;

    /** @param sendLate sends a commit that has waited */
    public CommitGate(Consumer<Commit> sendLate) {
        this.sendLate = sendLate;
    }

    /** Returns whether the caller should send it now. If not, it is sent later. */
    public boolean admit(Commit commit) {
        if (commit.value().length < LARGE_BYTES || sent.containsKey(commit.key())) {
            return true;
        }
        if (bytes >= MOST_BYTES) {
            waiting.put(commit.key(), commit);
            return false;
        }
        sent.put(commit.key(), commit.value().length);
        bytes += commit.value().length;
        return true;
    }

    /** The key is saved, or no longer wanted. */
    public void end(Key key) {
        if (bytes == 0) {
            return;
        }
        waiting.remove(key);
        Integer size = sent.remove(key);
        bytes -= size == null ? 0 : size;
        while (bytes < MOST_BYTES && !waiting.isEmpty()) {
            Commit next = waiting.pollFirstEntry().getValue();
            admit(next);
            sendLate.accept(next);
        }
    }

    /** Forgets all, for a sender that is about to repeat its commits on a new link. */
    public void clear() {
        sent.clear();
        waiting.clear();
        bytes = 0;
    }
}
