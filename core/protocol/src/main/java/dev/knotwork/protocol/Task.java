package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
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
 */
public record Task(
        Key bundle,
        String routine,
        byte[] arguments,
        int depth,
        @Nullable Ticket ticket,
        CrashCount crashes,
        int rank) {
    public static final int NEW = Integer.MAX_VALUE;

    /** The rank of a call that its worker had said that it was running. */
    public static final int RUNNING = -1;

    /** No class's name begins with this. */
    private static final String AHEAD = ";";

    public Task(Key bundle, String routine, byte[] arguments, int depth, @Nullable Ticket ticket) {
        this(bundle, routine, arguments, depth, ticket, CrashCount.NONE, NEW);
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
        return isAhead(routine) ? routine.substring(AHEAD.length()) : routine;
    }

    /** The same task once its turn has come. */
    public Task inTurn() {
        return new Task(bundle, plainRoutine(), arguments, depth, ticket, crashes, rank);
    }

    public Name name() {
        return new Name(bundle, plainRoutine(), ByteBuffer.wrap(arguments));
    }

    public boolean lost() {
        return rank != NEW;
    }

    /** The same task after the loss of its worker. */
    public Task after(Loss loss, int rank) {
        return new Task(bundle, routine, arguments, depth, ticket, crashes.plus(loss), rank);
    }
}
