package dev.knotwork.worker.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One run's groups that have unopened items, by depth. Their worker takes the deepest, and thieves the shallowest. */
final class Backlog {
    private final NavigableMap<Integer, ArrayDeque<MapItems>> levels = new TreeMap<>();

    /** Those of lost work, which are in the levels too. */
    private final Set<MapItems> lost = new LinkedHashSet<>();

    /** Requests that are queued in the groups. */
    int queued;

    /** Items whose lambdas have not been run. */
    long untouched;

    void add(MapItems group, List<? extends Request> requests) {
        group.queued.addAll(requests);
        queued += requests.size();
        if (!group.listed) {
            group.listed = true;
            group.frame.add(group);
            levels.computeIfAbsent(group.frame.depth, _ -> new ArrayDeque<>()).addLast(group);
        }
        if (group.frame.isLost()) {
            lost.add(group);
        }
        recount(group);
    }

    Request takeFirst(MapItems group) {
        queued--;
        return group.queued.removeFirst();
    }

    Request takeLast(MapItems group) {
        queued--;
        return group.queued.removeLast();
    }

    List<Request> takeIf(MapItems group, Predicate<Request> chosen) {
        List<Request> taken = new ArrayList<>();
        for (int left = group.queued.size(); left > 0; left--) {
            Request request = group.queued.removeFirst();
            (chosen.test(request) ? taken : group.queued).add(request);
        }
        queued -= taken.size();
        return taken;
    }

    /** Shows the groups to a visitor, deepest and then oldest first, for as long as it returns true. */
    void deepestFirst(Predicate<MapItems> visitor) {
        visit(levels.descendingMap().values(), visitor);
    }

    boolean hasLost() {
        return !lost.isEmpty();
    }

    /** Shows all the groups of lost work to a visitor, by rank and then deepest first. */
    void lostFirst(Consumer<MapItems> visitor) {
        lost.removeIf(group -> !group.frame.isLost() || (group.queued.isEmpty() && group.counted == 0));
        // Slots change the ranks, so each is read once.
        record Ranked(MapItems group, int rank) {}
        List<Ranked> ranked = lost.stream()
                .map(group -> new Ranked(group, group.frame.rank()))
                .sorted(Comparator.comparingInt(Ranked::rank).thenComparingInt(it -> -it.group().frame.depth))
                .toList();
        for (Ranked next : ranked) {
            visitor.accept(next.group());
            recount(next.group());
        }
    }

    void shallowestFirst(Predicate<MapItems> visitor) {
        visit(levels.values(), visitor);
    }

    private void visit(Collection<ArrayDeque<MapItems>> order, Predicate<MapItems> visitor) {
        boolean more = true;
        for (Iterator<ArrayDeque<MapItems>> depths = order.iterator(); more && depths.hasNext(); ) {
            ArrayDeque<MapItems> level = depths.next();
            for (Iterator<MapItems> groups = level.iterator(); more && groups.hasNext(); ) {
                MapItems group = groups.next();
                more = visitor.test(group);
                recount(group);
                if (group.queued.isEmpty() && group.counted == 0) {
                    group.listed = false;
                    lost.remove(group);
                    group.frame.groups.remove(group);
                    groups.remove();
                }
            }
            if (level.isEmpty()) {
                depths.remove();
            }
        }
    }

    void recount(MapItems group) {
        int now = group.untouched();
        untouched += now - group.counted;
        group.counted = now;
    }

    /** What {@link #queued} should be. */
    int recountQueued() {
        return levels.values().stream()
                .flatMap(Collection::stream)
                .mapToInt(group -> group.queued.size())
                .sum();
    }

    int deepest() {
        return levels.isEmpty() ? 0 : levels.lastKey();
    }

    boolean isEmpty() {
        return levels.isEmpty();
    }
}
