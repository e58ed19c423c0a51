package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.WorkMessage.Abstain;
import dev.knotwork.protocol.WorkMessage.Break;
import dev.knotwork.protocol.WorkMessage.Edge;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The waits that have stalled anywhere in the cluster, and the search for cycles among them.
 *
 * <p>Functions are pure, so if a call once waited for another it always will. Edges from different moments and
 * different runs therefore make a true cycle, and no snapshot is needed. They expire only to save memory.
 */
final class Stalls {
    private static final long EXPIRY_NANOS = 10_000_000_000L;
    private static final long SEARCH_NANOS = 250_000_000;

    /** A search blocks the loop, so a large graph is searched less often. */
    private static final long SEARCH_NANOS_PER_EDGE = 10_000;

    /** Further edges are ignored. Those of a cycle outlast all others, so they get in at last. */
    private static final int MAX_EDGES = 200_000;

    private static final int MAX_BREAKS = 256;
    private static final int NAMED = 8;
    private static final int LISTED = 20;

    /** The many parents of one slow call would otherwise crowd it out of the list. */
    private static final int LISTED_ALIKE = 2;

    /** A wait is a second old when it is first reported. */
    private static final long AGE_NANOS = 1_000_000_000;

    private final Map<Key, Map<Key, Stall>> graph = new LinkedHashMap<>();
    private final Consumer<Message> tellAll;
    private int edges;
    private boolean grown;
    private long nextSearch;

    private static final class Stall {
        final Edge edge;
        final long since;
        final List<Link> hubs = new ArrayList<>(1);
        long reported;

        Stall(Edge edge, long since) {
            this.edge = edge;
            this.since = since;
        }
    }

    /** A call on the search's path, the edge that led to it, and its waits that are yet to be followed. */
    private record Step(Key call, @Nullable Edge via, Iterator<Stall> waits) {}

    /** @param tellAll sends a message to every hub */
    Stalls(Consumer<Message> tellAll) {
        this.tellAll = tellAll;
    }

    void add(Link hub, Edge edge, long now) {
        Stall stall = waitsOf(edge.parent()).get(edge.child());
        if (stall == null) {
            if (edges >= MAX_EDGES) {
                return;
            }
            stall = new Stall(edge, now - AGE_NANOS);
            graph.computeIfAbsent(edge.parent(), unused -> new LinkedHashMap<>(2))
                    .put(edge.child(), stall);
            edges++;
            grown = true;
        }
        stall.reported = now;
        if (!stall.hubs.contains(hub)) {
            stall.hubs.add(hub);
        }
    }

    /** Returns when to call it again. */
    long tick(long now) {
        if (edges > 0 && now >= nextSearch) {
            graph.values().removeIf(waits -> {
                waits.values().removeIf(stall -> now - stall.reported > EXPIRY_NANOS);
                return waits.isEmpty();
            });
            if (grown) {
                Set<Long> brokenRuns = new LinkedHashSet<>();
                grown = !search(brokenRuns);
                brokenRuns.forEach(run -> tellAll.accept(new Abstain(run)));
            }
            edges = graph.values().stream().mapToInt(Map::size).sum();
            nextSearch = now + Math.max(SEARCH_NANOS, edges * SEARCH_NANOS_PER_EDGE);
        }
        return edges > 0 ? nextSearch : Long.MAX_VALUE;
    }

    /**
     * The longest waits of the runs that pass a test, one for each call that is waited for. Nobody reports that a wait
     * has ended, so it counts only up to its last report.
     */
    List<Status.Stall> longest(Predicate<Long> active) {
        Set<Key> listed = new HashSet<>();
        Map<List<Object>, Integer> alike = new HashMap<>();
        return graph.values().stream()
                .flatMap(waits -> waits.values().stream())
                .filter(stall -> active.test(stall.edge.run()))
                .sorted(Comparator.comparingLong(stall -> stall.since - stall.reported))
                .filter(stall -> listed.add(stall.edge.child()))
                .filter(stall -> alike.merge(kindOf(stall.edge), 1, Integer::sum) <= LISTED_ALIKE)
                .limit(LISTED)
                .map(stall -> new Status.Stall(
                        HexFormat.of().toHexDigits(stall.edge.run()),
                        stall.edge.parentLabel(),
                        stall.edge.childLabel(),
                        stall.edge.child().toString(),
                        (stall.reported - stall.since) / 1e9))
                .toList();
    }

    private static List<Object> kindOf(Edge edge) {
        return List.of(edge.run(), edge.parentLabel(), edge.childLabel());
    }

    /**
     * Searches depth first, and breaks each edge that leads back onto the path. Returns whether it got through.
     *
     * @param brokenRuns takes the runs of those edges
     */
    private boolean search(Set<Long> brokenRuns) {
        Set<Key> seen = new HashSet<>();
        Map<Key, Integer> depths = new HashMap<>();
        List<Step> path = new ArrayList<>();
        int breaks = 0;
        for (Key root : graph.keySet()) {
            if (seen.add(root)) {
                enter(root, null, path, depths);
            }
            while (!path.isEmpty()) {
                Iterator<Stall> waits = path.getLast().waits();
                if (!waits.hasNext()) {
                    depths.remove(path.removeLast().call());
                    continue;
                }
                Stall stall = waits.next();
                Integer depth = depths.get(stall.edge.child());
                if (depth != null) {
                    waits.remove();
                    Break order = new Break(
                            stall.edge.parent(),
                            stall.edge.child(),
                            describe(stall.edge, path.subList(depth, path.size())));
                    stall.hubs.forEach(hub -> hub.send(order, 0));
                    brokenRuns.add(stall.edge.run());
                    if (++breaks == MAX_BREAKS) {
                        return false;
                    }
                } else if (seen.add(stall.edge.child())) {
                    enter(stall.edge.child(), stall.edge, path, depths);
                }
            }
        }
        return true;
    }

    private void enter(Key call, @Nullable Edge via, List<Step> path, Map<Key, Integer> depths) {
        depths.put(call, path.size());
        path.add(new Step(call, via, waitsOf(call).values().iterator()));
    }

    private Map<Key, Stall> waitsOf(Key call) {
        return graph.getOrDefault(call, Map.of());
    }

    private static String describe(Edge closing, List<Step> cycle) {
        List<String> names = new ArrayList<>(List.of(closing.childLabel()));
        for (Step step : cycle.subList(1, Math.min(cycle.size(), NAMED))) {
            names.add(Objects.requireNonNull(step.via()).childLabel());
        }
        if (cycle.size() > NAMED) {
            names.add("(" + (cycle.size() - NAMED) + " more)");
        }
        names.add(closing.childLabel());
        return "A call needs its own result, through this cycle: " + String.join(" -> ", names)
                + ". Change the functions so that no call leads back to itself with the same arguments.";
    }
}
