package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tasks that a worker has not started. Lost ones come first, and each kind keeps its order. */
final class TaskQueue {
    private final ArrayDeque<Task> lost = new ArrayDeque<>();
    private final ArrayDeque<Task> fresh = new ArrayDeque<>();

    void addAll(List<Task> tasks) {
        for (Task task : tasks) {
            (task.lost() ? lost : fresh).add(task);
        }
    }

    boolean hasLost() {
        return !lost.isEmpty();
    }

    boolean isEmpty() {
        return lost.isEmpty() && fresh.isEmpty();
    }

    int size() {
        return lost.size() + fresh.size();
    }

    /** The one to start next. */
    Task remove() {
        return (hasLost() ? lost : fresh).remove();
    }

    /** Takes a top-level call out of its turn, if it is here. */
    @Nullable
    Task remove(Ticket ticket) {
        Task found = Stream.concat(lost.stream(), fresh.stream())
                .filter(task -> ticket.equals(task.ticket()))
                .findFirst()
                .orElse(null);
        if (found != null) {
            (found.lost() ? lost : fresh).remove(found);
        }
        return found;
    }

    /** The one that would have started last. */
    Task removeLast() {
        return (fresh.isEmpty() ? lost : fresh).removeLast();
    }

    void clear() {
        lost.clear();
        fresh.clear();
    }
}
