package dev.knotwork.worker.core;

import java.util.List;

/**
 * How much work a worker may have under way for all its runs together. Each run draws on it through its {@link Budget}, and may
 * have its share or whatever the others leave, if that is more. It has three parts:
 *
 * <ul>
 *   <li>Memory, for requests, waiting parents and unsaved results.
 *   <li>One {@link Window} of steps that are claimed or ready, since all runs have the same slots to feed.
 *   <li>The calls that still need a shard. Each result that is saved allows one more for about a second, much as an
 *       acknowledgement does in TCP. So the limit doubles in a round trip while the shards keep up, and is a second's work if not.
 * </ul>
 *
 * See journal/one-budget.md.
 */
final class WorkerBudget {
    private static final double CREDIT_NANOS = 1e9;

    /** For each slot, so many calls may be under way though none has been saved. */
    private static final int FIRST_CALLS = 2048;

    /** For each slot. A run may have so many whatever the others have, unless that would come to more than the above. */
    private static final int OWN_CALLS = 64;

    /** One user's runs, which have equal parts of its share. */
    static final class User {
        double weight = 1;
        private int busyRuns;
    }

    /** The memory that all calls in flight are thought to use, and how much they may. */
    long used;

    long limit;

    /** The part of that which is large results on their way to disk. */
    long unsavedBytes;

    /** The runs' {@linkplain Budget#recount calls}, and how many they may have. */
    long calls;

    long mostCalls;

    /** The parts of their windows that the runs have filled, added up. */
    double windows;

    int busyRuns;
    int ownCalls;

    /** How many results have been saved since the last turn. */
    int saved;

    private final int slots;
    private double credit;
    private long creditedAt;

    WorkerBudget(int slots) {
        this.slots = slots;
        divide(List.of(), 0);
    }

    /**
     * How much a run has under way for its share. Runs start their work in this order, since the first takes all the room that
     * the turn's answers have made beyond the shares. See journal/ten-runs.md.
     */
    static double fullness(WorkerRun run) {
        User user = run.budget.user;
        return (run.asking + run.committing + run.load.ready()) / user.weight * user.busyRuns;
    }

    /** Comes in each turn before anything is started, with the runs that have work here. */
    void divide(List<WorkerRun> busy, long now) {
        credit = saved + (credit == 0 ? 0 : credit * Math.exp((creditedAt - now) / CREDIT_NANOS));
        creditedAt = now;
        saved = 0;
        mostCalls = (long) FIRST_CALLS * slots + (long) credit;
        busyRuns = Math.max(1, busy.size());
        ownCalls = slots * Math.clamp(FIRST_CALLS / busyRuns, 2, OWN_CALLS);
        busy.forEach(run -> run.budget.user.busyRuns = 0);
        double weights = 0;
        for (WorkerRun run : busy) {
            weights += run.budget.user.busyRuns++ == 0 ? run.budget.user.weight : 0;
        }
        calls = 0;
        windows = 0;
        for (WorkerRun run : busy) {
            run.budget.beginTurn(
                    run.budget.user.weight / weights / run.budget.user.busyRuns,
                    run.load.ready() - run.load.unstarted());
            run.budget.recount(run, run.load.ready());
        }
    }
}
