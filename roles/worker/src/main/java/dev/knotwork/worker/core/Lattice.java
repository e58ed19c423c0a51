package dev.knotwork.worker.core;

import dev.knotwork.values.Key;

/**
 * Shares out a deep recursion whose calls have callees in common, as an edit distance does. All its cells begin before any
 * can work, and cannot move afterwards. Scattering every request is dear, since most are duplicates, and scattering none
 * leaves the cells to whichever worker wins the races for their claims.
 *
 * <p>So all workers scatter the same sample of the keys. Each then gets its fair share of the sample, and can tell from that
 * its share of the whole. One that has begun more scatters everything until the others have caught up.
 */
final class Lattice {
    /** The sample is one key in so many. */
    private static final int STRIDE = 4;

    /** A worker may be so many cells ahead of its share, since the sample is random. */
    private static final int SLACK = 32;

    /** Its calls are a lattice's once so many duplicates have come, and while one comes for every few calls that begin. */
    private static final int LEAST_DUPLICATES = 16;

    private static final int CALLS_FOR_A_DUPLICATE = 8;

    /** A function recurs if it is among so many of its nearest callers. */
    private static final int CALLERS = 4;

    /** It has been unfolded once no duplicate has come for this long. */
    private static final long UNFOLDING_NANOS = 500_000_000;

    private static final long TOO_LARGE_NANOS = 3_000_000_000L;
    private static final int NO_FRONT = Integer.MAX_VALUE;

    private final WorkerRun run;
    private long duplicates;
    private int evidence;
    private long unfoldsUntil;
    private int surplus;

    /** It counts as larger than the memory until then. Each deep call that begins or is answered renews that. */
    private long tooLargeUntil = Long.MIN_VALUE;

    /** The least depth at which a cell has had a callee's value since it was found too large, and the greatest of any. */
    private int front = NO_FRONT;

    private int deepest;

    Lattice(WorkerRun run) {
        this.run = run;
    }

    void sawDuplicate() {
        duplicates++;
    }

    /** A request is for a call that somebody else has asked for too. */
    void sawDuplicate(Request request) {
        if (request.frame.depth > Budget.SHALLOW && recurs(request)) {
            int enough = LEAST_DUPLICATES * CALLS_FOR_A_DUPLICATE;
            evidence = Math.min(evidence + CALLS_FOR_A_DUPLICATE, 4 * enough);
            unfoldsUntil = evidence >= enough ? run.outbox.now + UNFOLDING_NANOS : unfoldsUntil;
        }
    }

    /** The leaves of a deep tree may have callees in common too. */
    private static boolean recurs(Request request) {
        Call caller = request.frame.call();
        for (int i = 0; i < CALLERS && caller != null; i++) {
            if (caller.callee == request.callee) {
                return true;
            }
            caller = caller.isWanted() ? caller.waiter(0).frame.call() : null;
        }
        return false;
    }

    /**
     * Whether every cell is to be begun as soon as it can be found. A cell on the rim has only one caller, and all that lies
     * behind one that is put off must later go down and up through every level by itself, with too few calls to fill the slots.
     */
    boolean isUnfolding() {
        return run.outbox.now < unfoldsUntil && run.budget.isHalfFree();
    }

    void answered(Attempt frame, Outcome outcome) {
        if (run.outbox.now < tooLargeUntil && frame.depth > Budget.SHALLOW) {
            front = Math.min(front, frame.depth);
            tooLargeUntil = outcome.isFailure() ? Long.MIN_VALUE : run.outbox.now + TOO_LARGE_NANOS;
        }
    }

    /** Whether its cells have begun to end, after more had begun than the budget lets unfold at once. */
    boolean isCramped() {
        return run.outbox.now < tooLargeUntil && front != NO_FRONT;
    }

    /**
     * Whether calls at a depth are too far above the cells that are ending. Begun now, they would keep their memory for most of
     * the run, and leave those cells room for only one chain. See journal/bugs/19.6-large-lattice-crawls.md.
     */
    boolean holdsBack(int depth) {
        return isCramped() && depth > Budget.SHALLOW && depth < front - run.budget.chainsThatFit(deepest);
    }

    boolean includes(Attempt parent) {
        return parent.depth > Budget.SHALLOW
                && parent.task() == null
                && !run.dealing
                && run.isSurging()
                && (isUnfolding() || (duplicates > run.held / STRIDE && run.budget.isAmple()));
    }

    boolean scatters(Request request) {
        return includes(request.frame)
                && (surplus > SLACK || isSampled(request.key))
                && !request.waiter().runsCallee();
    }

    void began(Attempt frame, Call call) {
        evidence = Math.max(0, evidence - 1);
        if (frame.depth > Budget.SHALLOW) {
            beganDeep(frame.depth);
        }
        if (includes(frame)) {
            surplus = Math.clamp(surplus + (isSampled(call.key()) ? 1 - STRIDE : 1), -SLACK, 2 * SLACK);
        }
    }

    private void beganDeep(int depth) {
        long now = run.outbox.now;
        if (now >= tooLargeUntil) {
            front = NO_FRONT;
            deepest = 0;
        }
        deepest = Math.max(deepest, depth);
        if (now < tooLargeUntil || (now < unfoldsUntil && run.budget.seemsEndless())) {
            tooLargeUntil = now + TOO_LARGE_NANOS;
        }
    }

    private static boolean isSampled(Key key) {
        return key.high() % STRIDE == 0;
    }
}
