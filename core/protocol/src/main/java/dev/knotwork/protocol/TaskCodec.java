package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import dev.knotwork.values.call.Template;
import java.util.ArrayList;
import java.util.Arrays;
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

    /** Either comes after any rank, with a span's {@link Block}. The task's own arguments are then left empty. */
    private static final int LISTED = 5;

    private static final int COUNTED = 6;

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
                writeBlock(block, out);
            }
            if (task.crashes() != CrashCount.NONE) {
                out.tag(CRASHES);
                out.number(task.crashes().ordinal());
            }
            job = writeTicket(task.ticket(), job, out);
        }
    }

    private static void writeBlock(Block block, WireWriter out) {
        out.tag(block instanceof Block.Listed ? LISTED : COUNTED);
        out.number(block.size());
        switch (block) {
            case Block.Listed listed -> {
                for (int i = 0; i < listed.size(); i++) {
                    out.number(listed.start(i + 1) - listed.start(i));
                }
                out.bytes(Arrays.copyOfRange(listed.data(), listed.start(0), listed.start(listed.size())));
            }
            case Block.Counted counted -> {
                out.number(counted.first());
                out.bytes(counted.template().before());
                out.bytes(counted.template().after());
            }
        }
    }

    private static Block readBlock(int form, WireReader in) {
        int size = form == LISTED ? in.count() : in.below(RunMessage.Submit.MAX_CALLS + 1);
        require(size > 1);
        if (form == COUNTED) {
            int first = in.integer();
            Template template = new Template(in.bytes(), in.bytes());
            require(first <= Integer.MAX_VALUE - (size - 1)
                    && template.before().length + template.after().length <= Template.MOST_BYTES);
            return new Block.Counted(template, first, size);
        }
        int[] bounds = new int[size + 1];
        for (int i = 0; i < size; i++) {
            bounds[i + 1] = bounds[i] + in.below(in.remaining() - bounds[i]);
        }
        byte[] data = in.bytes();
        require(data.length == bounds[size]);
        return new Block.Listed(data, bounds, 0, size);
    }

    private static void require(boolean isSound) {
        if (!isSound) {
            throw new WireException("a span of calls does not add up");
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
            int form = in.below(COUNTED + 1);
            int rank = Task.NEW;
            if (form == LOST) {
                rank = in.below(Task.NEW) + Task.RUNNING;
                form = in.below(COUNTED + 1);
                require(form != LOST);
            }
            Block block = null;
            if (form > LOST) {
                block = readBlock(form, in);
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
