package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.WorkMessage.Edge;
import dev.knotwork.protocol.WorkMessage.Follow;
import dev.knotwork.values.Key;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Follows stalled waits from worker to worker, so that {@link Stalls} needs only a sample of them. A large cluster has
 * millions whenever a server pauses. A wait that never ends leads into a cycle, so any one of those will do.
 */
final class Trails {
    /** How many waits all the workers together may report unasked, each time that they look. */
    private static final int SAMPLE = 2000;

    /** One of the oldest, and one at random. */
    private static final int LEAST_SHARE = 2;

    private static final int CALLS_IN_A_ROUND = 256;
    private static final int MOST_ENDS = 4 * CALLS_IN_A_ROUND;
    private static final long ROUND_NANOS = 100_000_000;

    private final Consumer<Message> tellAll;
    private final IntSupplier workers;

    /** The calls to ask about, with the ends of the trails that are under way first. */
    private final SequencedSet<Key> ends = new LinkedHashSet<>();

    private long nextRound = Long.MIN_VALUE;

    /** @param tellAll sends a message to every hub */
    Trails(Consumer<Message> tellAll, IntSupplier workers) {
        this.tellAll = tellAll;
        this.workers = workers;
    }

    /** Begins a trail at each of a sample's waits, as far as there is room. */
    void begin(List<Edge> sample) {
        sample.stream().takeWhile(_ -> ends.size() < MOST_ENDS).map(Edge::child).forEach(ends::add);
    }

    /** @param trails each in the order in which it was followed */
    void extend(List<Edge> trails) {
        for (Edge edge : trails) {
            ends.remove(edge.parent());
            followNext(edge.child());
        }
    }

    void followNext(Key call) {
        ends.addFirst(call);
        if (ends.size() > MOST_ENDS) {
            ends.removeLast();
        }
    }

    /** Returns when to call it again. */
    long tick(long now) {
        if (!ends.isEmpty() && now >= nextRound) {
            nextRound = now + ROUND_NANOS;
            List<Key> asked = ends.stream().limit(CALLS_IN_A_ROUND).toList();
            asked.forEach(ends::remove);
            tellAll.accept(new Follow(asked, Math.max(LEAST_SHARE, SAMPLE / Math.max(1, workers.getAsInt()))));
        }
        return ends.isEmpty() ? Long.MAX_VALUE : nextRound;
    }
}
