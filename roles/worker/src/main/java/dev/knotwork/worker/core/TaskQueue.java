package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tasks that a worker has not started, by rank. Those of one rank keep their order. */
final class TaskQueue {
    /** None of these is empty. */
    private final NavigableMap<Integer, ArrayDeque<Task>> lost = new TreeMap<>();

    private final ArrayDeque<Task> fresh = new ArrayDeque<>();
    private int size;
    private int topLevel;

    /** How much a client's lambda would hold while it waits, from when one is given back for that until none is left. */
    long bytesEach;

    /** Takes one that could not begin for want of so much memory. */
    void giveBack(Task task, long bytes) {
        addAll(List.of(task));
        bytesEach = bytes;
    }

    void addAll(List<Task> tasks) {
        for (Task task : tasks) {
            (task.lost() ? lost.computeIfAbsent(task.rank(), _ -> new ArrayDeque<>()) : fresh).add(task);
            topLevel += task.ticket() == null ? 0 : 1;
        }
        size += tasks.size();
    }

    boolean hasLost() {
        return !lost.isEmpty();
    }

    /** That of the one to start next. */
    int rank() {
        return hasLost() ? lost.firstKey() : Task.NEW;
    }

    /** That of the one to start next. */
    int depth() {
        return (hasLost() ? lost.firstEntry().getValue() : fresh).element().depth();
    }

    boolean isEmpty() {
        return size == 0;
    }

    int size() {
        return size;
    }

    /** How many are a client's calls. */
    int topLevel() {
        return topLevel;
    }

    /** The one to start next. */
    Task remove() {
        return removed((hasLost() ? lost.firstEntry().getValue() : fresh).remove());
    }

    /** Takes a top-level call out of its turn, if it is here. */
    @Nullable
    Task remove(Ticket ticket) {
        List<Task> found = removeIf(task -> ticket.equals(task.ticket()), 1);
        return found.isEmpty() ? null : found.getFirst();
    }

    /** Takes up to so many of those that are chosen out of their turn. */
    List<Task> removeIf(Predicate<Task> chosen, int most) {
        List<Task> taken = new ArrayList<>();
        for (ArrayDeque<Task> tasks :
                Stream.concat(lost.values().stream(), Stream.of(fresh)).toList()) {
            for (Iterator<Task> each = tasks.iterator(); taken.size() < most && each.hasNext(); ) {
                Task task = each.next();
                if (chosen.test(task)) {
                    each.remove();
                    taken.add(removed(task));
                }
            }
        }
        return taken;
    }

    /** The one that would have started last. */
    Task removeLast() {
        return removed((fresh.isEmpty() ? lost.lastEntry().getValue() : fresh).removeLast());
    }

    private Task removed(Task task) {
        topLevel -= task.ticket() == null ? 0 : 1;
        bytesEach = --size == 0 ? 0 : bytesEach;
        if (task.lost()) {
            lost.computeIfPresent(task.rank(), (_, tasks) -> tasks.isEmpty() ? null : tasks);
        }
        return task;
    }

    void clear() {
        lost.clear();
        fresh.clear();
        size = 0;
        topLevel = 0;
        bytesEach = 0;
    }
}
