package dev.knotwork.coordinator.shard;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.relay.Rest;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** The hubs and workers that have left a shard's leader, and whose keys it has yet to search for. */
final class Departures {
    private final Map<Loss, Set<Link>> byLoss = new LinkedHashMap<>();
    private final Rest rest = new Rest();

    void add(Set<Link> links, Loss loss) {
        byLoss.computeIfAbsent(loss, _ -> new LinkedHashSet<>()).addAll(links);
    }

    boolean contains(Link link) {
        return !byLoss.isEmpty() && byLoss.values().stream().anyMatch(links -> links.contains(link));
    }

    /** Has all that left in the same way forgotten together. Returns when to call it again. */
    long tick(Loop loop, BiConsumer<Set<Link>, Loss> forget) {
        if (byLoss.isEmpty()) {
            return Long.MAX_VALUE;
        }
        return rest.runOrPutOff(loop, () -> {
            byLoss.forEach((loss, links) -> forget.accept(links, loss));
            byLoss.clear();
        });
    }
}
