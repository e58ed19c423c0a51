package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Top-level calls that were accepted together, and which of them have been answered. */
final class Job {
    /** What a call takes in memory beside its arguments: its task, its ticket and its entry in the market. */
    private static final int CALL_BYTES = 160;

    final long id;
    final List<Task> tasks;

    /** It is on a majority's disks, so its client may be told and its calls dealt. */
    boolean durable;

    /** The calls that its client withdrew before it was durable. */
    final List<Ticket> withdrawn = new ArrayList<>(0);

    private final long bytes;
    private final BitSet answered = new BitSet();
    private int unanswered;

    Job(Change.Added added) {
        id = added.job();
        tasks = PackedTasks.decode(id, added.calls());
        unanswered = tasks.size();
        // The ledger has a copy of the arguments too.
        bytes = 2L * added.calls().length + (long) CALL_BYTES * tasks.size();
    }

    int size() {
        return tasks.size();
    }

    long bytes() {
        return bytes;
    }

    int unanswered() {
        return unanswered;
    }

    boolean awaits(int index) {
        return durable && index >= 0 && index < size() && !answered.get(index);
    }

    Ticket firstUnanswered() {
        return new Ticket(id, answered.nextClearBit(0));
    }

    void answer(int index) {
        answered.set(index);
        unanswered--;
    }

    /** Takes the answered calls for unanswered, and returns them. */
    List<Task> reopen() {
        List<Task> again = answered.stream().mapToObj(tasks::get).toList();
        answered.clear();
        unanswered = size();
        return again;
    }
}
