package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.relay.SpanQueue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * One run's top-level calls that wait to be dealt. Lost calls have a queue of their own, which the {@link Dealer}
 * empties first. The others keep the order in which they came.
 *
 * <p>Neighbouring calls tend to share what they call. So while the queue is long, each hub is dealt from a stretch of
 * it that is set aside for that hub, and finds more of what it needs in its own caches.
 *
 * <p>The stretches together hold no more than was dealt in a second or two. A new control leader deals all
 * unanswered calls in order, and with short stretches every call that had been dealt is near the front of that order.
 */
final class Undealt {
    private static final long PERIOD_NANOS = 1_000_000_000;

    private final Function<Task, List<Task>> unanswered;
    private final SpanQueue lost = new SpanQueue();
    private final SpanQueue queue = new SpanQueue();
    private final Map<Link, SpanQueue> stretches = new LinkedHashMap<>();

    /** How many new calls were dealt in this period and in the one before. */
    private int dealt;

    private int dealtBefore;
    private long periodEnd;

    Undealt(Function<Task, List<Task>> unanswered) {
        this.unanswered = unanswered;
    }

    boolean isEmpty() {
        return lost.isEmpty() && queue.isEmpty() && stretches.isEmpty();
    }

    boolean hasLost() {
        return !lost.isEmpty();
    }

    /** How many new calls are not set aside. */
    int free() {
        return queue.size();
    }

    void add(List<Task> tasks) {
        queue.addAll(tasks);
    }

    /** Queues calls that have been dealt before, each at the front of its queue. */
    void putBack(List<Task> tasks) {
        tasks.reversed().forEach(task -> (task.lost() ? lost : queue).addFirst(task));
    }

    List<Task> takeLost() {
        List<Task> tasks = take(lost, lost.size());
        tasks.sort(Comparator.comparingInt(Task::rank));
        return tasks;
    }

    /** Takes up to so many new calls from the front, first giving up every stretch. */
    List<Task> take(int count) {
        List.copyOf(stretches.keySet()).reversed().forEach(this::release);
        return counted(take(queue, count));
    }

    /** Takes up to so many from a hub's stretch, first setting a new one aside if that is too short. */
    List<Task> takeFor(Link hub, int count, int hubs) {
        SpanQueue stretch = stretches.computeIfAbsent(hub, _ -> new SpanQueue());
        if (stretch.size() < count) {
            int longest = Math.max(2 * count, (dealt + dealtBefore) / hubs);
            stretch.addAll(take(queue, Math.clamp(queue.size() / hubs, count, longest)));
        }
        List<Task> tasks = take(stretch, count);
        if (stretch.isEmpty()) {
            stretches.remove(hub);
        }
        return counted(tasks);
    }

    /** Takes a new call out of its turn. Returns whether it was here. */
    boolean remove(Ticket ticket) {
        List.copyOf(stretches.keySet()).reversed().forEach(this::release);
        return queue.remove(ticket);
    }

    /** Returns a hub's stretch to the front of the queue. */
    void release(Link hub) {
        SpanQueue stretch = stretches.remove(hub);
        if (stretch != null) {
            stretch.take(stretch.size()).reversed().forEach(queue::addFirst);
        }
    }

    void tick(long now) {
        if (now >= periodEnd) {
            dealtBefore = now < periodEnd + PERIOD_NANOS ? dealt : 0;
            dealt = 0;
            periodEnd = now + PERIOD_NANOS;
        }
    }

    private List<Task> counted(List<Task> tasks) {
        dealt += Task.count(tasks);
        return tasks;
    }

    private List<Task> take(SpanQueue from, int count) {
        List<Task> tasks = new ArrayList<>();
        for (int left = count; left > 0 && !from.isEmpty(); ) {
            for (Task task : from.take(left)) {
                List<Task> parts = unanswered.apply(task);
                tasks.addAll(parts);
                left -= Task.count(parts);
            }
        }
        return tasks;
    }
}
