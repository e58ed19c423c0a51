package dev.knotwork.protocol;

import dev.knotwork.protocol.NodeMessage.LongestCall;
import dev.knotwork.protocol.NodeMessage.Usage;
import dev.knotwork.protocol.RunMessage.Printed;
import dev.knotwork.values.Key;
import java.util.List;

/**
 * Between a worker and one of its child processes, which only executes. It never crosses the network. The worker
 * numbers the attempts, and the child its requests and transfers.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface ChildMessage extends Message {

    /**
     * Down: run this function's body, or this client's lambda. Answered with Finished.
     *
     * @param alone use a single slot, so that a crash has one cause. A child's first order decides this for good.
     * @param claimed the worker holds the claim of a call. Otherwise it is a task, which must ask for any call of a function.
     */
    record Execute(
            long attempt,
            long run,
            Key bundle,
            String routine,
            byte[] arguments,
            int depth,
            boolean alone,
            boolean claimed)
            implements ChildMessage {}

    /** Down, to a spare: get ready to execute this function. It has no answer. */
    record Preload(Key bundle, String routine) implements ChildMessage {}

    /** Down: run a request's callee on the thread that waits for it, which holds a lock. Answered with Finished. */
    record ExecuteNested(long attempt, long request) implements ChildMessage {}

    /** Down: nobody wants this attempt any more. */
    record Abandon(long attempt) implements ChildMessage {}

    /** Down, and repeated while it lasts: plain Java would be in this attempt, so it must not wait for memory or a slot. */
    record Proceed(long attempt) implements ChildMessage {}

    /** Down: the results that were sent before this may have been forgotten, so cache them no longer. */
    record DropResults() implements ChildMessage {}

    record Finished(long attempt, byte[] outcome) implements ChildMessage {}

    /**
     * Up: an attempt needs another call. Answered with Resolved.
     *
     * @param waiter the ordinal of the kind of thread that waits for it
     * @param queued it is an item of a {@code map}, so it may wait for room, or be lent to another worker
     * @param early the attempt has only foreseen it
     */
    record Nested(
            long request,
            long attempt,
            long run,
            Key bundle,
            String routine,
            Key key,
            byte[] arguments,
            int waiter,
            boolean queued,
            boolean early,
            Standing standing)
            implements ChildMessage {}

    /**
     * What can change about a Nested while it is open.
     *
     * @param due plain Java would be in its call, if it were in its parent
     * @param mayFindWork the thread that waits for it could look ahead for more calls
     */
    record Standing(boolean due, boolean mayFindWork) {}

    /** Up, when the standing of a Nested changes. */
    record NestedTurn(long request, Standing standing) implements ChildMessage {}

    /** Down: the worker is short of calls, so the thread that waits for this one is to look ahead. */
    record LookAhead(long request) implements ChildMessage {}

    /** Up: plain Java never makes the calls of these requests. */
    record Unreached(List<Long> requests) implements ChildMessage {}

    record Resolved(long request, byte[] outcome) implements ChildMessage {}

    /** Up: one operation on the cluster's content. Answered with Transferred. */
    record Transfer(long id, Operation operation, Key key, byte[] chunk) implements ChildMessage {}

    enum Operation {
        READ,
        HAS,
        WRITE
    }

    /**
     * @param bytes the chunk for a READ, and one byte for a HAS that found it
     * @param failure empty if it succeeded
     */
    record Transferred(long id, byte[] bytes, String failure) implements ChildMessage {}

    /**
     * Up, before any Finished and as a heartbeat: the child's totals that have changed, and what its calls printed and stored.
     *
     * @param ready how many steps wait for a slot
     */
    record Figures(
            List<Usage> usage, List<Printed> printed, List<RunMessage.Stored> stored, LongestCall longest, int ready)
            implements ChildMessage {}
}
