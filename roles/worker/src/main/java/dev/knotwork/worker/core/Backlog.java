package dev.knotwork.worker.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** One run's groups that have unopened items, by depth. Their worker takes the deepest, and thieves the shallowest. */
final class Backlog {
    private final NavigableMap<Integer, ArrayDeque<MapItems>> levels = new TreeMap<>();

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
            ArrayDeque<MapItems> level = levels.computeIfAbsent(group.frame.depth, _ -> new ArrayDeque<>());
            if (group.frame.lost) {
                level.addFirst(group);
            } else {
                level.addLast(group);
            }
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
