package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Status;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The separate hubs that have gone without a goodbye. Each is missed until it is back, an operator drains it, or a hub with
 * a new name takes its place. A new leader misses each hub that the last one had or missed.
 */
final class LostHubs {
    /** How long a hub is still listed after another has taken its place. */
    private static final long REPLACED_NANOS = 120_000_000_000L;

    private final SequencedSet<String> missed = new LinkedHashSet<>();
    private final Map<String, Long> replacedAt = new HashMap<>();

    /** Those that the last leader expected. They are not missed if the whole cluster has been restarted since. */
    private final Set<String> inherited = new TreeSet<>();

    private Set<String> recorded;

    LostHubs(Optional<Change.Hubs> last) {
        last.ifPresent(change -> inherited.addAll(List.of(Json.read(change.json(), String[].class))));
        recorded = Set.copyOf(inherited);
    }

    /** Some hub has outlasted the last leader. */
    void survived() {
        missed.addAll(inherited);
        inherited.clear();
    }

    /** Takes the hubs that are here now. Returns what to write for the next leader, if that has changed. */
    Optional<Change.Hubs> record(List<String> present, long now) {
        for (String name : Set.copyOf(present)) {
            if (!recorded.contains(name) && !missed.isEmpty()) {
                replacedAt.put(missed.removeFirst(), now);
            }
        }
        replacedAt.values().removeIf(at -> now - at > REPLACED_NANOS);
        Set<String> expected = new TreeSet<>(present);
        expected.addAll(missed);
        if (expected.equals(recorded)) {
            return Optional.empty();
        }
        recorded = expected;
        return Optional.of(new Change.Hubs(Json.write(expected))).filter(change -> change.size() <= Change.MAX_BYTES);
    }

    void lost(String name) {
        missed.add(name);
    }

    void heard(String name) {
        missed.remove(name);
        replacedAt.remove(name);
        inherited.remove(name);
    }

    boolean has(String process) {
        return hubsOf(process).findAny().isPresent();
    }

    /** An operator says that this process is not to come back. */
    void dismiss(String process) {
        hubsOf(process).forEach(this::heard);
    }

    private Stream<String> hubsOf(String process) {
        return list().stream().filter(name -> Status.Hub.processOf(name).equals(process));
    }

    List<String> list() {
        return Stream.concat(missed.stream(), replacedAt.keySet().stream())
                .sorted()
                .toList();
    }
}
