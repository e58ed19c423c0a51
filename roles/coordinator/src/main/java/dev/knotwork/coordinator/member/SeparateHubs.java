package dev.knotwork.coordinator.member;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.MemberMissed;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** One member's links from separate hubs, and whether it has been told that such a hub reaches only the others. */
final class SeparateHubs {
    private static final long BELIEVED_NANOS = 5_000_000_000L;
    private static final long GAP_NANOS = 500_000_000;

    private final Set<Link> links = new HashSet<>();
    private final Map<MemberMissed, Long> passedOnAt = new HashMap<>();
    private volatile long missedUntil = Long.MIN_VALUE;

    void opened(Link hub) {
        links.add(hub);
        missedUntil = Long.MIN_VALUE;
    }

    void closed(Link hub) {
        links.remove(hub);
    }

    /** @param hubs all that are linked to this member, separate or not */
    void heard(Link from, MemberMissed word, Collection<Link> hubs, long now) {
        passedOnAt.values().removeIf(time -> now - time >= GAP_NANOS);
        if (links.contains(from) && passedOnAt.putIfAbsent(word, now) == null) {
            hubs.stream().filter(hub -> !links.contains(hub)).forEach(hub -> hub.send(word, 0));
        }
    }

    void standBack(long now) {
        missedUntil = now + BELIEVED_NANOS;
    }

    /** Any thread may ask. */
    boolean reachOnlyOthers(long now) {
        return now < missedUntil;
    }
}
