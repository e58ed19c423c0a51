package dev.knotwork.worker.core;

/**
 * Shares out many deep chains. A chain goes down in microseconds a level, and its work comes on the way back, so whichever
 * worker asked first would take them all, and keep them. So each chain moves to another worker after a stretch of levels.
 */
final class Chains {
    private static final int FIRST_MOVE = 2 * Budget.SHALLOW;

    /** Whoever follows a chain, to stop it or to find its due call, needs a message for each move. */
    private static final int LEVELS_BETWEEN_MOVES = 256;

    private static final long LATELY_NANOS = 500_000_000;

    private final WorkerRun run;
    private final int slots;
    private long sharedUntil;

    Chains(WorkerRun run, int slots) {
        this.run = run;
        this.slots = slots;
    }

    /** Returns whether a request's call is to go to another worker, and if so takes it that it does. */
    boolean moves(Request request) {
        if (request.frame.depth % LEVELS_BETWEEN_MOVES != FIRST_MOVE
                || request.frame.task() != null
                || request.waiter() != Request.Waiter.BODY
                || tips() < slots
                || !areLong()
                || !(hasMoved() || run.isSurging())
                || !run.budget.isHalfFree()) {
            return false;
        }
        sharedUntil = run.outbox.now + LATELY_NANOS;
        run.window.chainMoved();
        return true;
    }

    boolean areUnderWay() {
        return hasMoved() && areLong();
    }

    private boolean hasMoved() {
        return sharedUntil != 0;
    }

    /** In a tree, the calls that are moving have most of their waiting callers in common. */
    private boolean areLong() {
        return run.held >= tips() * (FIRST_MOVE / 2L);
    }

    private int tips() {
        return run.asking + run.load.ready() + run.load.running() + run.tasks.size();
    }

    /** If so, the parents that park here are no reason to take fewer tasks. */
    boolean areShared() {
        return run.outbox.now < sharedUntil;
    }
}
