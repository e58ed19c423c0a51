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
import java.util.SequencedSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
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

    /** A search blocks the loop, so it rests the longer the more it has read. */
    private static final long SEARCH_NANOS_PER_EDGE = 10_000;

    /**
     * The waits of more calls than this are searched in slices, until one shows a cycle. A night leaves tens of thousands, and every
     * top-level call passes this loop twice. See journal/a-small-calls-path.md.
     */
    private static final int FEW_CALLS = 1024;

    private static final int LEAST_OLD_CALLS = 128;
    private static final long SLICE_NANOS = 25_000_000;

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

    /** Its calls, from the one whose turn in a slice is next. */
    private final SequencedSet<Node> turns = new LinkedHashSet<>();

    /** The calls of which some wait has been reported since they were searched. */
    private final Set<Node> fresh = new LinkedHashSet<>();

    /** How many of the graph's calls each has. */
    private final Map<Long, Integer> bundles = new LinkedHashMap<>();

    private final LockCycles lockCycles = new LockCycles();
    private final Consumer<Message> tellAll;
    private int edges;
    private long nextSearch;
    private long nextLockSearch;

    /** The last search found some, and may have stopped at its limit. */
    private boolean mayHaveCycles;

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
            if (!graph.containsKey(parent)) {
                graph.put(parent, new LinkedHashMap<>(2));
                turns.add(parent);
                bundles.merge(parent.bundle, 1, Integer::sum);
            }
            waitsOf(parent).put(edge.child(), stall);
            edges++;
        }
        stall.reported = now;
        fresh.add(parent);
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
        all().forEach(stall -> waiters.merge(stall.child(), 1, Integer::sum));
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
            remove(node);
        }
    }

    void add(Link hub, LockWait wait, long now) {
        lockCycles.add(hub, wait, now);
    }

    /** Returns when to call it again. */
    long tick(long now) {
        if (!graph.isEmpty() && now >= nextSearch) {
            nextSearch = now + searchOn(now);
        }
        if (!lockCycles.isEmpty() && now >= nextLockSearch) {
            lockCycles.search(all().map(stall -> stall.edge), now);
            nextLockSearch = now + Math.max(SEARCH_NANOS, edges * SEARCH_NANOS_PER_EDGE);
        }
        return Math.min(
                graph.isEmpty() ? Long.MAX_VALUE : nextSearch, lockCycles.isEmpty() ? Long.MAX_VALUE : nextLockSearch);
    }

    /** Returns how long to rest. */
    private long searchOn(long now) {
        if (graph.size() > FEW_CALLS && !mayHaveCycles) {
            List<List<Stall>> cycles = new ArrayList<>();
            Set<Node> done = searchInAnyBundle(nextSlice(), cycles::add);
            if (cycles.isEmpty()) {
                long nanos = SEARCH_NANOS_PER_EDGE
                        * done.stream()
                                .flatMap(node -> inEachBundle(node).stream())
                                .mapToLong(node -> expire(node, now))
                                .sum();
                return Math.max(nanos, Math.clamp(4 * nanos, SLICE_NANOS, SEARCH_NANOS));
            }
        }
        searchWhole(now);
        return Math.max(SEARCH_NANOS, edges * SEARCH_NANOS_PER_EDGE);
    }

    /** The calls with fresh waits, since every new cycle has one. As many others take their turn, so that their waits can expire. */
    private List<Node> nextSlice() {
        List<Node> slice = new ArrayList<>(fresh);
        List<Node> old = turns.stream().limit(LEAST_OLD_CALLS + fresh.size()).toList();
        old.forEach(turns::addLast);
        slice.addAll(old);
        fresh.clear();
        return slice;
    }

    /** It begins with the oldest waits, so a cycle is broken where it was entered. */
    private void searchWhole(long now) {
        fresh.clear();
        Set<Long> brokenRuns = new LinkedHashSet<>();
        search(graph.keySet(), Edge::bundle, node -> waitsOf(node).values(), cycle -> fail(cycle, brokenRuns));
        List<List<Stall>> acrossBundles = new ArrayList<>();
        if (bundles.size() > 1) {
            searchInAnyBundle(graph.keySet(), acrossBundles::add);
        }
        acrossBundles.forEach(this::handOver);
        mayHaveCycles = !brokenRuns.isEmpty() || !acrossBundles.isEmpty();
        brokenRuns.forEach(run -> tellAll.accept(new Abstain(run)));
        List.copyOf(graph.keySet()).forEach(node -> expire(node, now));
    }

    /** Drops the old waits of a call that has just been searched. Returns how many it had. */
    private int expire(Node call, long now) {
        Map<Key, Stall> waits = graph.get(call);
        if (waits == null) {
            return 0;
        }
        int had = waits.size();
        waits.values().removeIf(stall -> now - stall.reported > EXPIRY_NANOS);
        edges -= had - waits.size();
        if (waits.isEmpty()) {
            remove(call);
        }
        return had;
    }

    private void remove(Node call) {
        if (graph.remove(call) != null) {
            fresh.remove(call);
            turns.remove(call);
            bundles.computeIfPresent(call.bundle, (_, calls) -> calls == 1 ? null : calls - 1);
        }
    }

    private Stream<Stall> all() {
        return graph.values().stream().flatMap(waits -> waits.values().stream());
    }

    /**
     * The longest waits of the runs that pass a test, one for each call that is waited for. Nobody reports that a wait
     * has ended, so it counts only up to its last report.
     */
    List<Status.Stall> longest(Predicate<Long> active, LongFunction<String> shownId) {
        Set<Key> listed = new HashSet<>();
        Map<List<Object>, Integer> alike = new HashMap<>();
        return all().filter(stall -> active.test(stall.edge.run()))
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
     * @return the calls whose waits have all been followed
     */
    private static Set<Node> search(
            Collection<Node> roots,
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
                        return latestOfDone.keySet();
                    }
                } else if (latestOfDone.containsKey(child)) {
                    stall.lasted(latestOfDone.get(child));
                } else {
                    depths.put(child, path.size());
                    path.add(new Step(child, stall, waitsOf.apply(child).iterator()));
                }
            }
        }
        return latestOfDone.keySet();
    }

    private void fail(List<Stall> cycle, Set<Long> brokenRuns) {
        edges--;
        order(cycle.getLast(), describe(cycle));
        brokenRuns.add(cycle.getLast().edge.run());
    }

    /** Follows each call in all its bundles at once, and takes out no edge. */
    private Set<Node> searchInAnyBundle(Collection<Node> roots, Consumer<List<Stall>> found) {
        List<Node> inAny = roots.stream().map(node -> new Node(0, node.call)).toList();
        return search(inAny, _ -> 0, this::copyOfWaitsInEachBundle, found);
    }

    private List<Stall> copyOfWaitsInEachBundle(Node call) {
        List<Stall> waits = new ArrayList<>(1);
        inEachBundle(call).forEach(node -> waits.addAll(waitsOf(node).values()));
        return waits;
    }

    private List<Node> inEachBundle(Node call) {
        List<Node> nodes = new ArrayList<>(bundles.size());
        bundles.keySet().forEach(bundle -> nodes.add(new Node(bundle, call.call)));
        return nodes;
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
                .forEach(edge ->
                        edges -= waitsOf(new Node(edge.bundle(), edge.parent())).remove(edge.child()) == null ? 0 : 1);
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
