package dev.knotwork.worker.isolation;

import dev.knotwork.protocol.Task;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.core.MapItems;
import dev.knotwork.worker.slot.RunLane;
import org.jspecify.annotations.Nullable;

/** An attempt that a worker keeps out of its own JVM, and how far it has got. It may pass through several children. */
final class IsolatedAttempt {
    final long id;
    final Attempt attempt;
    final long function;

    /** It must run by itself, so that a crash is surely its own. */
    boolean alone;

    /** It runs beside others although its function has crashed, because the solo child cannot serve them all. */
    boolean shares;

    /** How often it has had to leave the solo child to others. */
    int evictions;

    /** Names the crash that it last saw, or is 0. Attempts with the same number saw the same one. */
    long crash;

    /** How often the child was killed while this ran alone in it. */
    int kills;

    /** How often it has ended the solo child, and has not been blamed for that. */
    int pardons;

    /** It has crashed a child that had no other call. */
    boolean hasCrashedAlone;

    /** The child that has it, or null while it waits for one. */
    @Nullable
    ChildSession session;

    /** Takes the items of its maps, whose lambdas run in the child. */
    final MapItems items;

    private int nestedCalls;
    private boolean over;

    IsolatedAttempt(long id, Attempt attempt) {
        this.id = id;
        this.attempt = attempt;
        function = IsolatedFunctions.hashOf(attempt);
        items = new MapItems.Requested(attempt);
        countInWindow(1);
    }

    String label() {
        Task task = attempt.task();
        return task == null ? attempt.callee().label() : task.plainRoutine();
    }

    /** Whether a {@code contain} may keep its failure. */
    boolean isContained() {
        return attempt.task() == null && attempt.callee().limitOfContain() != Callee.NOT_CONTAINED;
    }

    /** Whether it has work to do, as opposed to waiting for other calls. */
    boolean isActive() {
        return nestedCalls == 0 && !over;
    }

    void countNestedCalls(int change) {
        boolean before = isActive();
        nestedCalls += change;
        if (isActive() != before) {
            countInWindow(before ? -1 : 1);
        }
    }

    /** It is no longer isolated. */
    void end() {
        if (isActive()) {
            countInWindow(-1);
        }
        over = true;
    }

    /** An active one takes no slot here, but must count against its run's window, or the worker would take them all. */
    private void countInWindow(int change) {
        ((RunLane) attempt.lane()).countBlocked(change);
    }
}
