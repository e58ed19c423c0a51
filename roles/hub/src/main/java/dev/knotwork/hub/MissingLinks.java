package dev.knotwork.hub;

import dev.knotwork.protocol.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How long a hub has lacked a link to each member of one group. A hub that misses a leader has it replaced, which makes work for
 * every hub. So the time for which the hub was too busy to look does not count, or busy hubs would keep each other so.
 */
final class MissingLinks {
    /** Longer than it takes to link to a member that is there. */
    private static final long MISSED_NANOS = 3_000_000_000L;

    /** A hub that keeps up looks at least every second. */
    private static final long MOST_GAP_NANOS = 1_200_000_000;

    private final Map<Address, Long> missedNanos = new HashMap<>();
    private long lookedAt;

    /** Returns those of the absent members that have long been so. */
    List<Address> look(List<Address> absent, long now) {
        long gap = Math.min(now - lookedAt, MOST_GAP_NANOS);
        lookedAt = now;
        missedNanos.keySet().retainAll(absent);
        return absent.stream()
                .filter(member -> missedNanos.merge(member, gap, Long::sum) >= MISSED_NANOS)
                .toList();
    }
}
