package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Blocked;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Which hubs miss some shard's leader. It tells them when all do, since then none should leave its work to the others. */
final class BlockedHubs {
    private static final Blocked NONE = new Blocked(false);

    private final Set<Link> blocked = new HashSet<>();
    private final Map<Link, Blocked> told = new HashMap<>();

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
        List<Link> clear = hubs.stream()
                .filter(hub -> !blocked.contains(hub) && hub.quietNanos() < FailureTimes.LATE_NANOS)
                .toList();
        boolean all = !blocked.isEmpty() && clear.stream().noneMatch(hasWorkers);
        Blocked news = new Blocked(all, all && clear.isEmpty());
        for (Link hub : hubs) {
            if (!news.equals(Objects.requireNonNullElse(told.put(hub, news), NONE))) {
                hub.send(news, 0);
            }
        }
    }
}
