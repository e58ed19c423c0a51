package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A queue of tasks that counts calls, and cuts a span where it must. */
public final class SpanQueue {
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    private int size;

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public void addAll(List<Task> more) {
        tasks.addAll(more);
        size += Task.count(more);
    }

    public void addFirst(Task task) {
        tasks.addFirst(task);
        size += task.size();
    }

    /** Takes up to so many calls from the front. */
    public List<Task> take(int count) {
        List<Task> taken = new ArrayList<>();
        for (int left = count;
                left > 0 && !tasks.isEmpty();
                left -= taken.getLast().size()) {
            taken.add(takeFirst(left));
        }
        return taken;
    }

    /** Takes the first task, or so many calls of it. */
    Task takeFirst(int most) {
        Task task = tasks.removeFirst();
        if (task.size() > most) {
            tasks.addFirst(task.slice(most, task.size()));
            task = task.slice(0, most);
        }
        size -= task.size();
        return task;
    }

    /** Takes a top-level call out of its turn. Returns whether it was here. */
    public boolean remove(Ticket ticket) {
        int before = size;
        for (Task task : take(size)) {
            boolean isOfJob = Objects.requireNonNull(task.ticket()).job() == ticket.job();
            addAll(isOfJob ? task.where(index -> index != ticket.index()) : List.of(task));
        }
        return size < before;
    }
}
