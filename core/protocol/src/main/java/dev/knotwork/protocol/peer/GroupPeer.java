package dev.knotwork.protocol.peer;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.values.Key;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A member of a worker's group, with the reads whose home it is. The worker's own entry stands for its hub. */
final class GroupPeer {
    /** A home may have to fetch the chunk first, from servers that are busy saving others. */
    static final long OVERDUE_NANOS = 3_000_000_000L;

    /** A peer that fails is left alone, for twice as long each time, since a firewall may stand in the way for good. */
    private static final long LEAST_AVOID_NANOS = 2_000_000_000L;

    private static final long MOST_AVOID_NANOS = 256_000_000_000L;

    final Address address;
    final SequencedSet<Key> queued = new LinkedHashSet<>();

    /** The reads that it has been sent, oldest first. */
    final SequencedMap<Key, Long> askedAt = new LinkedHashMap<>();

    @Nullable
    Link link;

    boolean open;
    long dialledAt;

    private final long hash;
    private long avoidNanos = LEAST_AVOID_NANOS;
    private long avoidUntil;

    GroupPeer(Address address) {
        this.address = address;
        hash = hashOf(address);
    }

    static long hashOf(Address address) {
        return Key.ofContent(address.toString().getBytes(StandardCharsets.UTF_8))
                .low();
    }

    /** A chunk's home is the member with the highest score, so one that comes or goes moves only its own share. */
    long score(Key chunk) {
        return new SplittableRandom(hash ^ chunk.high()).nextLong();
    }

    boolean isAvoided(long now) {
        return now < avoidUntil;
    }

    boolean isOverdue(long now) {
        if (link == null) {
            return false;
        }
        if (!open) {
            return now - dialledAt >= OVERDUE_NANOS;
        }
        return FailureTimes.isQuiet(link)
                || (!askedAt.isEmpty() && now - askedAt.firstEntry().getValue() >= OVERDUE_NANOS);
    }

    void answered() {
        avoidNanos = LEAST_AVOID_NANOS;
    }

    void failed(long now) {
        hangUp();
        avoidUntil = now + avoidNanos;
        avoidNanos = Math.min(2 * avoidNanos, MOST_AVOID_NANOS);
    }

    void hangUp() {
        if (link != null) {
            link.close();
        }
        link = null;
        open = false;
        askedAt.clear();
    }
}
