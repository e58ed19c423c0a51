package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;

/**
 * Whether a worker lives on top-level calls that were dealt to all alike. That outlasts the control leader's backlog, which ends
 * some seconds before a large run does, and whenever the run's client is held back. Every other worker has as much to do meanwhile,
 * so scattering small calls and hurrying would gain nothing, and would fill the hubs. See journal/the-end-of-dealing.md.
 */
final class FairDeal {
    /** With fewer for each slot, one call may be much of a worker's work. */
    private static final int LEAST_CALLS = 4;

    /** If none has begun or ended for so long, they may all wait for one call, which only this worker can share out. */
    private static final long STILL_NANOS = 2_000_000_000;

    /** The control leader has top-level calls to deal, so asking for more takes nothing from another worker. */
    boolean hasBacklog;

    private final int least;
    private int begun;
    private long movedAt;

    FairDeal(int slots) {
        least = LEAST_CALLS * slots;
    }

    /** A task begins or ends here. */
    void count(Task task, int change, long now) {
        if (task.ticket() != null) {
            begun += change;
            movedAt = now;
        }
    }

    /** @param lasted what it said last */
    boolean lasts(boolean lasted, TaskQueue unstarted, long now) {
        return hasBacklog || (lasted && begun + unstarted.topLevel() >= least && now - movedAt < STILL_NANOS);
    }
}
