package dev.knotwork.coordinator.control;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The JDKs that workers have, or had so lately that they may only be restarting. */
final class RecentJdks {
    private static final long RESTART_NANOS = 60_000_000_000L;

    private final Map<String, Long> seenAt = new TreeMap<>();

    /** Takes over the last leader's. */
    void inherit(Collection<String> jdks, long now) {
        jdks.forEach(jdk -> seenAt.put(jdk, now));
    }

    /** Takes those that workers have now, and returns whether the {@link #list} has changed. */
    boolean update(Set<String> present, long now) {
        if (present.isEmpty()) {
            // However long the whole fleet is down, its workers come back in any order.
            seenAt.replaceAll((_, _) -> now);
        }
        boolean added = !seenAt.keySet().containsAll(present);
        present.forEach(jdk -> seenAt.put(jdk, now));
        return seenAt.values().removeIf(at -> now - at > RESTART_NANOS) || added;
    }

    boolean has(String jdk) {
        return seenAt.containsKey(jdk);
    }

    List<String> list() {
        return List.copyOf(seenAt.keySet());
    }
}
