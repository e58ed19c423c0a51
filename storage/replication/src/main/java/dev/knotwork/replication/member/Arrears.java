package dev.knotwork.replication.member;

import dev.knotwork.replication.raft.Timing;
import java.util.concurrent.TimeUnit;

/**
 * Whether any of a machine's members has lately been behind its leader, without one, or out of the hubs' reach. Such a machine is offered no lead. The
 * group that catches up first would otherwise be led by a machine that is full of the others, and soon lose its leader again.
 */
final class Arrears {
    private static final long CLEAR_NANOS = TimeUnit.MILLISECONDS.toNanos(Timing.ELECTION_MAX_MILLIS);

    private volatile long notedAt = System.nanoTime() - CLEAR_NANOS;

    void note(long now) {
        notedAt = now;
    }

    boolean areRecent(long now) {
        return now - notedAt < CLEAR_NANOS;
    }
}
