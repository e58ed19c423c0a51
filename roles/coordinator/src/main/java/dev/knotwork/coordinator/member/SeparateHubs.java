package dev.knotwork.coordinator.member;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.MemberMissed;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** One member's links from separate hubs. Having none is a fault only while word comes that such a hub reaches the others. */
final class SeparateHubs {
    private static final long BELIEVED_NANOS = 5_000_000_000L;
    private static final long GAP_NANOS = 500_000_000;

    private final Set<Link> links = new HashSet<>();
    private long passOnAt = Long.MIN_VALUE;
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
        if (links.isEmpty()) {
            missedUntil = now + BELIEVED_NANOS;
        } else if (links.contains(from) && now >= passOnAt) {
            passOnAt = now + GAP_NANOS;
            hubs.stream().filter(hub -> !links.contains(hub)).forEach(hub -> hub.send(word, 0));
        }
    }

    /** Any thread may ask. */
    boolean reachOnlyOthers(long now) {
        return now < missedUntil;
    }
}
