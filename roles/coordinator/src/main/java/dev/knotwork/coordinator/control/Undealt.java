package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Task;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One run's top-level calls that wait to be dealt, in order.
 *
 * <p>Neighbouring calls tend to share what they call. So while the queue is long, each hub is dealt from a stretch of
 * it that is set aside for that hub, and finds more of what it needs in its own caches.
 */
final class Undealt {
    private final Predicate<Task> unanswered;
    private final ArrayDeque<Task> queue = new ArrayDeque<>();
    private final Map<Link, ArrayDeque<Task>> stretches = new LinkedHashMap<>();

    Undealt(Predicate<Task> unanswered) {
        this.unanswered = unanswered;
    }

    boolean isEmpty() {
        return queue.isEmpty() && stretches.isEmpty();
    }

    /** How many are not set aside. */
    int free() {
        return queue.size();
    }

    void add(List<Task> tasks) {
        queue.addAll(tasks);
    }

    void putBack(List<Task> tasks) {
        tasks.reversed().forEach(queue::addFirst);
    }

    /** Takes up to so many from the front, first giving up every stretch. */
    List<Task> take(int count) {
        List.copyOf(stretches.keySet()).reversed().forEach(this::release);
        return take(queue, count);
    }

    /** Takes up to so many from a hub's stretch, first setting a new one aside if that is too short. */
    List<Task> takeFor(Link hub, int count, int hubs) {
        ArrayDeque<Task> stretch = stretches.computeIfAbsent(hub, _ -> new ArrayDeque<>());
        if (stretch.size() < count) {
            stretch.addAll(take(queue, Math.max(count, queue.size() / hubs)));
        }
        List<Task> tasks = take(stretch, count);
        if (stretch.isEmpty()) {
            stretches.remove(hub);
        }
        return tasks;
    }

    /** Returns a hub's stretch to the front of the queue. */
    void release(Link hub) {
        ArrayDeque<Task> stretch = stretches.remove(hub);
        if (stretch != null) {
            stretch.reversed().forEach(queue::addFirst);
        }
    }

    private List<Task> take(ArrayDeque<Task> from, int count) {
        List<Task> tasks = new ArrayList<>(Math.min(count, from.size()));
        while (tasks.size() < count && !from.isEmpty()) {
            Task task = from.removeFirst();
            if (unanswered.test(task)) {
                tasks.add(task);
            }
        }
        return tasks;
    }
}
