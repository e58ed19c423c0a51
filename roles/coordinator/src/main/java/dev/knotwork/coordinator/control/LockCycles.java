package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.WorkMessage.Deadlocked;
import dev.knotwork.protocol.WorkMessage.Edge;
import dev.knotwork.protocol.WorkMessage.LockWait;
import dev.knotwork.values.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the deadlocks of locks that pass through calls, which no single worker can see.
 *
 * <p>A worker says which of its calls are blocked, and which calls the holders of their locks wait for. They are
 * deadlocked if each of those needs a call that is deadlocked in turn. A holder that waits for a slow call is not.
 */
final class LockCycles {
    /** A worker repeats what lasts, and looks again before it acts. */
    private static final long EXPIRY_NANOS = 3_000_000_000L;

    private record Report(Link hub, LockWait waiting, long at) {}

    private final List<Report> reports = new ArrayList<>();

    void add(Link hub, LockWait waiting, long now) {
        reports.add(new Report(hub, waiting, now));
    }

    boolean isEmpty() {
        return reports.isEmpty();
    }

    /** Tells the workers whose calls are deadlocked, given the waits of calls for calls. */
    void search(Stream<Edge> edges, long now) {
        reports.removeIf(report -> now - report.at > EXPIRY_NANOS);
        if (reports.isEmpty()) {
            return;
        }
        Map<Key, List<Key>> parents = new HashMap<>();
        edges.forEach(edge ->
                parents.computeIfAbsent(edge.child(), _ -> new ArrayList<>(1)).add(edge.parent()));
        List<Report> stuck = new ArrayList<>(reports);
        for (boolean anyFreed = true; anyFreed; ) {
            Set<Key> heldUp = heldUpBy(stuck, parents);
            anyFreed = stuck.removeIf(report -> !heldUp.containsAll(report.waiting.awaited()));
        }
        stuck.forEach(report -> report.hub.send(new Deadlocked(report.waiting.awaited()), 0));
        reports.removeAll(new HashSet<>(stuck));
    }

    private static Set<Key> heldUpBy(List<Report> stuck, Map<Key, List<Key>> parents) {
        Set<Key> heldUp = new HashSet<>();
        ArrayDeque<Key> open = new ArrayDeque<>();
        stuck.forEach(report -> open.addAll(report.waiting.calls()));
        for (Key call; (call = open.poll()) != null; ) {
            if (heldUp.add(call)) {
                open.addAll(parents.getOrDefault(call, List.of()));
            }
        }
        return heldUp;
    }
}
