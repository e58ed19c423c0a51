package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import org.jspecify.annotations.Nullable;

/**
 * An unstarted call on its way to a worker.
 *
 * <p>A top-level call has a ticket. Each hub and the control leader note where they last passed it, and pass it out
 * again if that link closes before its answer. A stolen call has none and may be dropped anywhere, because its victim
 * watches its key and takes it back in time.
 *
 * @param routine the name of a function, or of a client's lambda, in the bundle
 * @param depth how many calls are above it
 * @param crashes from the workers that were lost with a top-level call. A client's lambda has no key to bear it.
 * @param lost it was with a worker or a hub that has gone, so it goes before all new work in every queue
 */
public record Task(
        Key bundle,
        String routine,
        byte[] arguments,
        int depth,
        @Nullable Ticket ticket,
        CrashCount crashes,
        boolean lost) {

    public Task(Key bundle, String routine, byte[] arguments, int depth, @Nullable Ticket ticket) {
        this(bundle, routine, arguments, depth, ticket, CrashCount.NONE, false);
    }

    /** The same task after the loss of its worker. */
    public Task after(Loss loss) {
        return new Task(bundle, routine, arguments, depth, ticket, crashes.plus(loss), true);
    }
}
