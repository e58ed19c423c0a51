package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Blocked;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Which hubs miss some shard's leader. It tells them when all do, since then none should leave its work to the others. */
final class BlockedHubs {
    private final Set<Link> blocked = new HashSet<>();
    private final Set<Link> told = new HashSet<>();

    void heard(Link hub, Blocked news) {
        if (news.now()) {
            blocked.add(hub);
        } else {
            blocked.remove(hub);
        }
    }

    void closed(Link hub) {
        blocked.remove(hub);
        told.remove(hub);
    }

    void tick(Collection<Link> hubs, Predicate<Link> hasWorkers) {
        boolean all = !blocked.isEmpty()
                && hubs.stream()
                        .filter(hub -> hasWorkers.test(hub) && hub.quietNanos() < FailureTimes.LATE_NANOS)
                        .allMatch(blocked::contains);
        for (Link hub : hubs) {
            if (all ? told.add(hub) : told.remove(hub)) {
                hub.send(new Blocked(all), 0);
            }
        }
    }
}
