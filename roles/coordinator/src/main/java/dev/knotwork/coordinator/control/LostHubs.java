package dev.knotwork.coordinator.control;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The separate hubs that have lately gone without a goodbye, and are not back. One that reaches no coordinator looks the
 * same as one whose machine has been taken away for good, so neither is missed for ever. A new leader misses
 * afresh each hub that the last one had or missed.
 */
final class LostHubs {
    private static final long KEPT_NANOS = 120_000_000_000L;

    private final Map<String, Long> lostAt = new TreeMap<>();

    /** Those that the last leader expected. They are not missed if the whole cluster has been restarted since. */
    private final Set<String> inherited = new TreeSet<>();

    private final long since;
    private Set<String> recorded;

    LostHubs(Optional<Change.Hubs> last, long now) {
        last.ifPresent(change -> inherited.addAll(List.of(Json.read(change.json(), String[].class))));
        recorded = Set.copyOf(inherited);
        since = now;
    }

    /** Some hub has outlasted the last leader. */
    void survived() {
        inherited.forEach(name -> lostAt.put(name, since));
        inherited.clear();
    }

    /** What to write for the next leader, if that has changed. */
    Optional<Change.Hubs> record(List<String> present, long now) {
        Set<String> expected = new TreeSet<>(present);
        expected.addAll(list(now));
        if (expected.equals(recorded)) {
            return Optional.empty();
        }
        recorded = expected;
        return Optional.of(new Change.Hubs(Json.write(expected))).filter(change -> change.size() <= Change.MAX_BYTES);
    }

    void lost(String name, long now) {
        expire(now);
        lostAt.put(name, now);
    }

    void heard(String name) {
        lostAt.remove(name);
        inherited.remove(name);
    }

    List<String> list(long now) {
        expire(now);
        return List.copyOf(lostAt.keySet());
    }

    private void expire(long now) {
        lostAt.values().removeIf(at -> now - at > KEPT_NANOS);
    }
}
