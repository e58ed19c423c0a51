package dev.knotwork.worker.core;

import dev.knotwork.protocol.NodeMessage;

/**
 * Estimates how many slots one run's work on this worker could keep busy. A call that has not begun counts for as many as the
 * maps at its depth and below have lately had items.
 */
final class FanOut {
    private static final int DEPTHS = 16;

    /** In a recursion most items are shared calls, so the product of every level would be far too large. */
    private static final int MOST_LEVELS = 2;

    private static final int LEAST_WIDTH = 4;
    private static final int MOST_GROUPS = 1000;

    /** For each depth, the items of its maps, and the sum of their squares. */
    private final double[] items = new double[DEPTHS];

    private final double[] squares = new double[DEPTHS];

    /** A frame at this depth has begun a map. */
    void note(int depth, int width) {
        if (depth < DEPTHS) {
            items[depth] += width;
            squares[depth] += (double) width * width;
        }
    }

    NodeMessage.Want estimate(WorkerRun run) {
        double[] slots = {
            (double) run.unstarted(true) + run.asking + run.load.ready() - run.load.unstarted() + run.load.running()
        };
        slots[0] += run.dealing ? run.tasks.size() * (beneath(0) - 1) : 0;
        int[] groups = {0};
        run.agenda.visitForThief(group -> {
            slots[0] += (group.queued.size() + group.untouched()) * (beneath(group.frame.depth + 1) - 1);
            return ++groups[0] < MOST_GROUPS;
        });
        NodeMessage.Want want = new NodeMessage.Want(run.id, (long) slots[0], (long) beneath(0));
        for (int depth = 0; depth < DEPTHS; depth++) {
            double kept = items[depth] > 1 ? 0.9 : 1;
            items[depth] *= kept;
            squares[depth] *= kept;
        }
        return want;
    }

    private double beneath(int from) {
        double product = 1;
        for (int depth = from, levels = 0; depth < DEPTHS && levels < MOST_LEVELS; depth++) {
            if (items[depth] > 0 && squares[depth] >= LEAST_WIDTH * items[depth]) {
                product *= Math.rint(squares[depth] / items[depth]);
                levels++;
            }
        }
        return product;
    }
}
