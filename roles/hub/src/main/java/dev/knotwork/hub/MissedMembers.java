package dev.knotwork.hub;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.MemberMissed;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses the members of one group that should not lead, since separate hubs miss them. Hubs may miss different ones, and if
 * all stood back no lead would move. So it heeds only as many hubs as leave a member with the group's state, those with workers
 * first. Every coordinator's hub hears the same words, and so chooses the same members.
 */
final class MissedMembers {
    private static final long BELIEVED_NANOS = 3_000_000_000L;

    private final Map<MemberMissed, Long> heardAt = new TreeMap<>(Comparator.comparing(MemberMissed::inUse)
            .reversed()
            .thenComparing(word -> word.members().toString()));

    /** @param count how many members the group has */
    Set<Address> heard(MemberMissed latest, int count, long now) {
        heardAt.put(latest, now);
        heardAt.values().removeIf(time -> now - time > BELIEVED_NANOS);
        Set<Address> chosen = new HashSet<>();
        for (MemberMissed word : heardAt.keySet()) {
            Set<Address> more = new HashSet<>(chosen);
            more.addAll(word.members());
            // A majority have the state, and never fewer than three.
            if (more.size() <= Math.max(2, count / 2)) {
                chosen = more;
            }
        }
        return chosen;
    }
}
