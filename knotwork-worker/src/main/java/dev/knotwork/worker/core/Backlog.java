package dev.knotwork.worker.core;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** One run's groups that have unopened items, by depth. Their worker takes the deepest, and thieves the shallowest. */
final class Backlog {
    private final NavigableMap<Integer, ArrayDeque<Group>> levels = new TreeMap<>();

    /** Requests that are queued in the groups. */
    int queued;

    /** Items whose lambdas have not been run. */
    long untouched;

    void add(Group group, List<? extends Request> requests) {
        group.queued.addAll(requests);
        queued += requests.size();
        if (!group.listed) {
            group.listed = true;
            group.frame.add(group);
            levels.computeIfAbsent(group.frame.depth, _ -> new ArrayDeque<>()).add(group);
        }
        recount(group);
    }

    Request takeFirst(Group group) {
        queued--;
        return group.queued.removeFirst();
    }

    Request takeLast(Group group) {
        queued--;
        return group.queued.removeLast();
    }

    /** Shows the groups to a visitor, deepest and then oldest first, for as long as it returns true. */
    void deepestFirst(Predicate<Group> visitor) {
        visit(levels.descendingMap().values(), visitor);
    }

    void shallowestFirst(Predicate<Group> visitor) {
        visit(levels.values(), visitor);
    }

    private void visit(Collection<ArrayDeque<Group>> order, Predicate<Group> visitor) {
        boolean more = true;
        for (Iterator<ArrayDeque<Group>> depths = order.iterator(); more && depths.hasNext(); ) {
            ArrayDeque<Group> level = depths.next();
            for (Iterator<Group> groups = level.iterator(); more && groups.hasNext(); ) {
                Group group = groups.next();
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

    void recount(Group group) {
        int now = group.untouched();
        untouched += now - group.counted;
        group.counted = now;
    }

    int deepest() {
        return levels.isEmpty() ? 0 : levels.lastKey();
    }

    boolean isEmpty() {
        return levels.isEmpty();
    }
}
