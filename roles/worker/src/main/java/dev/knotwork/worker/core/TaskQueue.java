package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import java.util.ArrayDeque;
import java.util.List;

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

    /** The one that would have started last. */
    Task removeLast() {
        return (fresh.isEmpty() ? lost : fresh).removeLast();
    }

    void clear() {
        lost.clear();
        fresh.clear();
    }
}
