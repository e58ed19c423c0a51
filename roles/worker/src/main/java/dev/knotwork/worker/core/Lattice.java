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

    private final Run run;
    private long duplicates;
    private int surplus;

    Lattice(Run run) {
        this.run = run;
    }

    void sawDuplicate() {
        duplicates++;
    }

    boolean includes(Attempt parent) {
        return parent.depth > Budget.SHALLOW
                && parent.task() == null
                && duplicates > run.held / STRIDE
                && !run.dealing
                && run.isSurging()
                && run.budget.isAmple();
    }

    boolean scatters(Request request) {
        return includes(request.frame)
                && (surplus > SLACK || isSampled(request.key))
                && !request.waiter().runsCallee();
    }

    void began(Attempt frame, Call call) {
        if (includes(frame)) {
            surplus = Math.clamp(surplus + (isSampled(call.key()) ? 1 - STRIDE : 1), -SLACK, 2 * SLACK);
        }
    }

    private static boolean isSampled(Key key) {
        return key.high() % STRIDE == 0;
    }
}
