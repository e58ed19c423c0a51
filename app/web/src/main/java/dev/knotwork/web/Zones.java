package dev.knotwork.web;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/** Finds the zones that the cluster could not do without, given which coordinators are up now. */
final class Zones {
    private Zones() {}

    /** For each zone that has a coordinator's machine: whether some stripe would have no majority without it. */
    static SortedMap<String, Boolean> vital(Status status) {
        Map<String, String> zoneOf = new HashMap<>();
        status.nodes().stream()
                .filter(node ->
                        node.role() == Hello.Role.COORDINATOR && !node.zone().isEmpty())
                .forEach(node -> zoneOf.put(node.name(), node.zone()));
        SortedMap<String, Boolean> vital = new TreeMap<>();
        for (List<Status.Coordinator> stripe : stripes(status)) {
            List<String> zones = stripe.stream()
                    .filter(Status.Coordinator::up)
                    .map(node -> zoneOf.getOrDefault(node.name(), ""))
                    .toList();
            zones.stream().filter(zone -> !zone.isEmpty()).forEach(zone -> {
                long left = zones.stream().filter(other -> !other.equals(zone)).count();
                vital.merge(zone, 2 * left <= stripe.size(), Boolean::logicalOr);
            });
        }
        return vital;
    }

    static List<List<Status.Coordinator>> stripes(Status status) {
        int each = Math.max(1, status.coordinators().size() / status.stripes());
        return status.coordinators().stream()
                .gather(Gatherers.windowFixed(each))
                .toList();
    }
}
