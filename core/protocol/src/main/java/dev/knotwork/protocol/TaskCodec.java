package dev.knotwork.protocol;

import static dev.knotwork.protocol.BlockCodec.require;

import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A list of tasks. Each routine is spelt out where it first appears and numbered after that, and so is shared. */
final class TaskCodec {
    private static final int NO_TICKET = 0;
    private static final int SAME_JOB = 1;
    private static final int NEW_JOB = 2;

    /** Comes before a ticket's tag, with the task's crash count, if it has any. */
    private static final int CRASHES = 3;

    /** Comes first, with its rank, for a task that was lost. */
    private static final int LOST = 4;

    /** Comes after any rank, with a span's {@link Block}. The task's own arguments are then left empty. */
    private static final int BLOCK = 5;

    private record Origin(Key bundle, String routine) {}

    private TaskCodec() {}

    static void write(List<Task> tasks, WireWriter out) {
        out.number(tasks.size());
        Map<Origin, Integer> numbers = new HashMap<>();
        Task previous = null;
        int number = 0;
        long job = 0;
        for (Task task : tasks) {
            if (previous != null
                    && previous.routine().equals(task.routine())
                    && previous.bundle().equals(task.bundle())) {
                out.number(number);
            } else {
                number = writeOrigin(new Origin(task.bundle(), task.routine()), numbers, out);
            }
            previous = task;
            Block block = task.block();
            out.bytes(block == null ? task.arguments() : new byte[0]);
            out.number(task.depth());
            if (task.lost()) {
                out.tag(LOST);
                out.number(task.rank() - Task.RUNNING);
            }
            if (block != null) {
                out.tag(BLOCK);
                BlockCodec.write(block, out);
            }
            if (task.crashes() != CrashCount.NONE) {
                out.tag(CRASHES);
                out.number(task.crashes().ordinal());
            }
            job = writeTicket(task.ticket(), job, out);
        }
    }

    private static int writeOrigin(Origin origin, Map<Origin, Integer> numbers, WireWriter out) {
        Integer known = numbers.putIfAbsent(origin, numbers.size());
        int number = known == null ? numbers.size() - 1 : known;
        out.number(number);
        if (known == null) {
            out.key(origin.bundle());
            out.text(origin.routine());
        }
        return number;
    }

    private static long writeTicket(@Nullable Ticket ticket, long lastJob, WireWriter out) {
        if (ticket == null) {
            out.tag(NO_TICKET);
            return lastJob;
        }
        if (ticket.job() == lastJob) {
            out.tag(SAME_JOB);
        } else {
            out.tag(NEW_JOB);
            out.number(ticket.job());
        }
        out.number(ticket.index());
        return ticket.job();
    }

    static List<Task> read(WireReader in) {
        int count = in.count();
        List<Task> tasks = new ArrayList<>(Math.min(count, RunMessage.Submit.MAX_TASKS));
        List<Origin> origins = new ArrayList<>();
        long job = 0;
        for (int i = 0; i < count; i++) {
            int number = in.below(origins.size() + 1);
            if (number == origins.size()) {
                origins.add(new Origin(in.key(), in.text()));
            }
            Origin origin = origins.get(number);
            byte[] arguments = in.bytes();
            int depth = in.integer();
            int form = in.below(BLOCK + 1);
            int rank = Task.NEW;
            if (form == LOST) {
                rank = in.below(Task.NEW) + Task.RUNNING;
                form = in.below(BLOCK + 1);
                require(form != LOST);
            }
            Block block = null;
            if (form > LOST) {
                block = BlockCodec.read(in);
                arguments = block.get(0);
                form = in.below(LOST);
            }
            CrashCount crashes = CrashCount.NONE;
            if (form == CRASHES) {
                crashes = CrashCount.read(in);
                form = in.below(CRASHES);
            }
            if (form == NEW_JOB) {
                job = in.number();
            }
            Ticket ticket = form == NO_TICKET ? null : new Ticket(job, in.integer());
            require(block == null
                    || (ticket != null
                            && ticket.index() >= 0
                            && ticket.index() <= RunMessage.Submit.MAX_CALLS - block.size()));
            tasks.add(new Task(origin.bundle(), origin.routine(), arguments, depth, ticket, crashes, rank, block));
        }
        return tasks;
    }
}
