package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.WorkMessage.Abstain;
import dev.knotwork.protocol.WorkMessage.Break;
import dev.knotwork.protocol.WorkMessage.Edge;
import dev.knotwork.protocol.WorkMessage.LockWait;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The stalled waits that workers have reported, and the search for cycles among them.
 *
 * <p>Functions are pure, so if a call once waited for another it always will in the same bundle. Edges from different
 * moments and different runs therefore make a true cycle, and no snapshot is needed. They expire only to save memory,
 * and not while they lead to a fresh one. So a long cycle stays known for as long as {@link Trails} takes to go round it.
 *
 * <p>In another bundle, which may have another locale, the same call can make other calls. A cycle through several is
 * a deadlock but no error. The lowest bundle in it takes over the next call, until it is through or has a cycle alone.
 */
final class Stalls {
    private static final long EXPIRY_NANOS = 10_000_000_000L;
    private static final long SEARCH_NANOS = 250_000_000;

    /** A search blocks the loop, so a large graph is searched less often. */
    private static final long SEARCH_NANOS_PER_EDGE = 10_000;

    /** At this many, half are dropped. A wait that lasts is reported again. */
    private static final int MAX_EDGES = 200_000;

    private static final int MAX_BREAKS = 256;
    private static final int NAMED = 8;
    private static final int LISTED = 20;

    /** The many parents of one slow call would otherwise crowd it out of the list. */
    private static final int LISTED_ALIKE = 2;

    /** A wait is a second old when it is first reported. */
    private static final long AGE_NANOS = 1_000_000_000;

    private final Map<Node, Map<Key, Stall>> graph = new LinkedHashMap<>();
    private final LockCycles lockCycles = new LockCycles();
    private final Consumer<Message> tellAll;
    private int edges;
    private long nextSearch;

    private record Node(long bundle, Key call) {}

    private static final class Stall {
        final Edge edge;
        final long since;
        final List<Link> hubs = new ArrayList<>(1);
        long reported;

        Stall(Edge edge, long since) {
            this.edge = edge;
            this.since = since;
        }

        void lasted(long until) {
            reported = Math.max(reported, until);
        }

        Node child() {
            return new Node(edge.bundle(), edge.child());
        }
    }

    /** A call on the search's path, the edge that led to it, and its waits that are yet to be followed. */
    private record Step(Node call, @Nullable Stall via, Iterator<Stall> waits) {}

    /** @param tellAll sends a message to every hub */
    Stalls(Consumer<Message> tellAll) {
        this.tellAll = tellAll;
    }

    void add(Link hub, Edge edge, long now) {
        Node parent = new Node(edge.bundle(), edge.parent());
        Stall stall = waitsOf(parent).get(edge.child());
        if (stall == null) {
            if (edges >= MAX_EDGES) {
                makeRoom(now);
            }
            stall = new Stall(edge, now - AGE_NANOS);
            graph.computeIfAbsent(parent, unused -> new LinkedHashMap<>(2)).put(edge.child(), stall);
            edges++;
        }
        stall.reported = now;
        if (!stall.hubs.contains(hub)) {
            stall.hubs.add(hub);
        }
    }

    /**
     * Drops calls that nothing waits for, and what only they waited for. So a cycle stays, and the part of one that is
     * known has an even chance, however long it is and whatever crowd waits beside it.
     */
    private void makeRoom(long now) {
        Map<Node, Integer> waiters = new HashMap<>();
        graph.values().forEach(waits -> waits.values().forEach(stall -> waiters.merge(stall.child(), 1, Integer::sum)));
        List<Node> free = new ArrayList<>(graph.keySet());
        free.removeIf(waiters::containsKey);
        Collections.shuffle(free, new SplittableRandom(now));
        while (edges > MAX_EDGES / 2 && !graph.isEmpty()) {
            // Only cycles are left if none is free, and the search needs only some of those.
            Node node = free.isEmpty() ? graph.keySet().iterator().next() : free.removeLast();
            for (Stall stall : waitsOf(node).values()) {
                edges--;
                if (waiters.merge(stall.child(), -1, Integer::sum) == 0) {
                    free.add(stall.child());
                }
            }
            graph.remove(node);
        }
    }

    void add(Link hub, LockWait wait, long now) {
        lockCycles.add(hub, wait, now);
    }

    /** Returns when to call it again. */
    long tick(long now) {
        if (hasWaits() && now >= nextSearch) {
            Set<Long> brokenRuns = new LinkedHashSet<>();
            search(graph.keySet(), Edge::bundle, node -> waitsOf(node).values(), cycle -> fail(cycle, brokenRuns));
            searchAcrossBundles();
            brokenRuns.forEach(run -> tellAll.accept(new Abstain(run)));
            graph.values().removeIf(waits -> {
                waits.values().removeIf(stall -> now - stall.reported > EXPIRY_NANOS);
                return waits.isEmpty();
            });
            lockCycles.search(
                    graph.values().stream()
                            .flatMap(waits -> waits.values().stream())
                            .map(stall -> stall.edge),
                    now);
            edges = graph.values().stream().mapToInt(Map::size).sum();
            nextSearch = now + Math.max(SEARCH_NANOS, edges * SEARCH_NANOS_PER_EDGE);
        }
        return hasWaits() ? nextSearch : Long.MAX_VALUE;
    }

    private boolean hasWaits() {
        return edges > 0 || !lockCycles.isEmpty();
    }

    /**
     * The longest waits of the runs that pass a test, one for each call that is waited for. Nobody reports that a wait
     * has ended, so it counts only up to its last report.
     */
    List<Status.Stall> longest(Predicate<Long> active, LongFunction<String> shownId) {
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
                        shownId.apply(stall.edge.run()),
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
     * Searches depth first, and takes out each edge that leads back onto the path. A wait has lasted as long as those
     * that it leads to, so it takes the time of their last report.
     *
     * @param bundleOf the bundle in which to follow an edge's child
     * @param found takes the waits of each cycle, in order
     */
    private static void search(
            Set<Node> roots,
            ToLongFunction<Edge> bundleOf,
            Function<Node, Collection<Stall>> waitsOf,
            Consumer<List<Stall>> found) {
        Map<Node, Long> latestOfDone = new HashMap<>();
        Map<Node, Integer> depths = new HashMap<>();
        List<Step> path = new ArrayList<>();
        int breaks = 0;
        for (Node root : roots) {
            if (!latestOfDone.containsKey(root)) {
                depths.put(root, 0);
                path.add(new Step(root, null, waitsOf.apply(root).iterator()));
            }
            while (!path.isEmpty()) {
                Iterator<Stall> waits = path.getLast().waits();
                if (!waits.hasNext()) {
                    Step done = path.removeLast();
                    depths.remove(done.call());
                    long latest = waitsOf.apply(done.call()).stream()
                            .mapToLong(wait -> wait.reported)
                            .reduce(Long.MIN_VALUE, Math::max);
                    latestOfDone.put(done.call(), latest);
                    if (done.via() != null) {
                        done.via().lasted(latest);
                    }
                    continue;
                }
                Stall stall = waits.next();
                Node child = new Node(bundleOf.applyAsLong(stall.edge), stall.edge.child());
                Integer depth = depths.get(child);
                if (depth != null) {
                    waits.remove();
                    List<Stall> cycle = new ArrayList<>();
                    path.subList(depth + 1, path.size()).forEach(step -> cycle.add(Objects.requireNonNull(step.via())));
                    cycle.add(stall);
                    found.accept(cycle);
                    if (++breaks == MAX_BREAKS) {
                        return;
                    }
                } else if (latestOfDone.containsKey(child)) {
                    stall.lasted(latestOfDone.get(child));
                } else {
                    depths.put(child, path.size());
                    path.add(new Step(child, stall, waitsOf.apply(child).iterator()));
                }
            }
        }
    }

    private static void fail(List<Stall> cycle, Set<Long> brokenRuns) {
        order(cycle.getLast(), describe(cycle));
        brokenRuns.add(cycle.getLast().edge.run());
    }

    private void searchAcrossBundles() {
        if (graph.keySet().stream().mapToLong(Node::bundle).distinct().count() < 2) {
            return;
        }
        Map<Node, List<Stall>> merged = new LinkedHashMap<>();
        graph.forEach((node, waits) -> merged.computeIfAbsent(new Node(0, node.call), _ -> new ArrayList<>())
                .addAll(waits.values()));
        search(merged.keySet(), _ -> 0, node -> merged.getOrDefault(node, List.of()), this::handOver);
    }

    private void handOver(List<Stall> cycle) {
        long lowest =
                cycle.stream().mapToLong(stall -> stall.edge.bundle()).min().orElseThrow();
        for (int i = 0; i < cycle.size(); i++) {
            Edge edge = cycle.get(i).edge;
            if (edge.bundle() == lowest
                    && cycle.get((i + 1) % cycle.size()).edge.bundle() != lowest) {
                order(cycle.get(i), "");
            }
        }
        // A wait that lasts is reported again.
        cycle.stream()
                .map(stall -> stall.edge)
                .filter(edge -> edge.bundle() != lowest)
                .forEach(edge -> waitsOf(new Node(edge.bundle(), edge.parent())).remove(edge.child()));
    }

    private static void order(Stall stall, String message) {
        Break order = new Break(stall.edge.bundle(), stall.edge.parent(), stall.edge.child(), message);
        stall.hubs.forEach(hub -> hub.send(order, 0));
    }

    private Map<Key, Stall> waitsOf(Node call) {
        return graph.getOrDefault(call, Map.of());
    }

    private static String describe(List<Stall> cycle) {
        Edge closing = cycle.getLast().edge;
        List<String> names = new ArrayList<>(List.of(closing.childLabel()));
        for (Stall stall : cycle.subList(0, Math.min(cycle.size(), NAMED) - 1)) {
            names.add(stall.edge.childLabel());
        }
        if (cycle.size() > NAMED) {
            names.add("(" + (cycle.size() - NAMED) + " more)");
        }
        names.add(closing.childLabel());
        return "A call needs its own result, through this cycle: " + String.join(" -> ", names)
                + ". Change the functions so that no call leads back to itself with the same arguments.";
    }
}
