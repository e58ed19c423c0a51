package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.HeldNames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An unstarted call on its way to a worker.
 *
 * <p>A top-level call has a ticket. Each hub and the control leader note where they last passed it, and pass it out
 * again if that link closes before its answer. A stolen call has none and may be dropped anywhere, because its victim
 * watches its key and takes it back in time.
 *
 * @param routine the name of a function, or of a client's lambda, in the bundle. It may be {@linkplain #marked marked}.
 * @param depth how many calls are above it
 * @param crashes from the workers that were lost with a top-level call. A client's lambda has no key to bear it.
 * @param rank {@link #NEW}, unless it was with a worker or a hub that has gone. It then goes before all new work in every
 *     queue, and before lost work of a higher rank. The rank is how many calls for each slot were ahead of it there, so
 *     those that may have been running have rank 0.
 * @param block present if it is a span: it stands for several top-level calls, whose tickets count up from its own. Its
 *     {@code arguments} are then those of the first. A worker takes a span apart as it arrives.
 */
public record Task(
        Key bundle,
        String routine,
        byte[] arguments,
        int depth,
        @Nullable Ticket ticket,
        CrashCount crashes,
        int rank,
        @Nullable Block block) {
    public static final int NEW = Integer.MAX_VALUE;

    /** The rank of a call that its worker had said that it was running. */
    public static final int RUNNING = -1;

    /** No class's name begins with this. */
    private static final String AHEAD = ";";

    /** Tasks come in long rows of one routine. Sharing its plain name spares each a copy, and hashing that. */
    private static volatile Unmarked lastUnmarked = new Unmarked(AHEAD, "");

    private record Unmarked(String marked, String plain) {}

    public Task(Key bundle, String routine, byte[] arguments, int depth, @Nullable Ticket ticket) {
        this(bundle, routine, arguments, depth, ticket, CrashCount.NONE, NEW);
    }

    public Task(
            Key bundle,
            String routine,
            byte[] arguments,
            int depth,
            @Nullable Ticket ticket,
            CrashCount crashes,
            int rank) {
        this(bundle, routine, arguments, depth, ticket, crashes, rank, null);
    }

    /** New top-level calls, from this ticket on. */
    public static Task span(Key bundle, String routine, Block block, Ticket first) {
        return new Task(bundle, routine, block.get(0), 0, first, CrashCount.NONE, NEW, block.size() > 1 ? block : null);
    }

    /** How many calls it stands for. */
    public int size() {
        return block == null ? 1 : block.size();
    }

    /** What its arguments add to a message. */
    public int bytes() {
        return block instanceof Block.Listed listed ? listed.bytes() : arguments.length;
    }

    /** Some of its calls, counted from its first. */
    public Task slice(int from, int to) {
        if (block == null || to - from == block.size()) {
            return this;
        }
        Ticket first = Objects.requireNonNull(ticket);
        return new Task(
                bundle,
                routine,
                block.get(from),
                depth,
                new Ticket(first.job(), first.index() + from),
                crashes,
                rank,
                to - from > 1 ? block.slice(from, to) : null);
    }

    /** The slices of a top-level task that hold the calls whose tickets' indexes pass a test. */
    public List<Task> where(IntPredicate test) {
        int first = Objects.requireNonNull(ticket).index();
        int size = size();
        List<Task> slices = new ArrayList<>(1);
        for (int from = 0, to = 0; to <= size; to++) {
            if (to == size || !test.test(first + to)) {
                if (to > from) {
                    slices.add(slice(from, to));
                }
                from = to + 1;
            }
        }
        return slices;
    }

    /** How many calls these stand for. */
    public static int count(List<Task> tasks) {
        int count = 0;
        for (Task task : tasks) {
            count += task.size();
        }
        return count;
    }

    /** One task for each call. */
    public static List<Task> singles(List<Task> tasks) {
        int count = count(tasks);
        if (count == tasks.size()) {
            return tasks;
        }
        List<Task> singles = new ArrayList<>(count);
        for (Task task : tasks) {
            for (int i = 0; i < task.size(); i++) {
                singles.add(task.slice(i, i + 1));
                HeldNames.holdNamesIn(singles.getLast().arguments);
            }
        }
        return singles;
    }

    /** What tasks for one call have in common. */
    public record Name(Key bundle, String routine, ByteBuffer arguments) {}

    /** A routine's name for a call that may be ahead of its turn, which plain Java has yet to reach and may never reach. */
    public static String marked(String routine, boolean isAhead) {
        return isAhead ? AHEAD.concat(routine) : routine;
    }

    public static boolean isAhead(String routine) {
        return routine.startsWith(AHEAD);
    }

    public String plainRoutine() {
        if (!isAhead(routine)) {
            return routine;
        }
        Unmarked name = lastUnmarked;
        if (!name.marked.equals(routine)) {
            lastUnmarked = name = new Unmarked(routine, routine.substring(AHEAD.length()));
        }
        return name.plain;
    }

    /** The same task once its turn has come. */
    public Task inTurn() {
        return new Task(bundle, plainRoutine(), arguments, depth, ticket, crashes, rank, block);
    }

    public Name name() {
        return new Name(bundle, plainRoutine(), ByteBuffer.wrap(arguments));
    }

    public boolean lost() {
        return rank != NEW;
    }

    /** The same task after the loss of its worker. */
    public Task after(Loss loss, int rank) {
        return new Task(bundle, routine, arguments, depth, ticket, crashes.plus(loss), rank, block);
    }
}
