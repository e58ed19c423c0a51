package dev.knotwork.coordinator.shard;

import static dev.knotwork.protocol.FailureTimes.RECLAIM_NANOS;

import dev.knotwork.protocol.Link;
import java.util.HashSet;
import java.util.Set;

/**
 * The time in which a new leader grants nothing, so that holders can say what they hold. It ends early once every hub
 * has spoken, unless one has lately come or gone, since holders may then be on their way between hubs.
 */
final class ReclaimGracePeriod {
    private final Set<Link> silent = new HashSet<>();
    private final long latestEnd;
    private long earliestEnd;

    /** @param hubsChangedAt when a hub's link to this member last opened or closed */
    ReclaimGracePeriod(long now, long hubsChangedAt) {
        latestEnd = now + RECLAIM_NANOS;
        earliestEnd = Math.min(latestEnd, hubsChangedAt + RECLAIM_NANOS);
    }

    void greeted(Link hub) {
        silent.add(hub);
    }

    void heard(Link hub) {
        silent.remove(hub);
    }

    void lost(Link hub) {
        silent.remove(hub);
        earliestEnd = latestEnd;
    }

    /** When it ends, by what is known so far. */
    long end() {
        return silent.isEmpty() ? earliestEnd : latestEnd;
    }
}
