package dev.knotwork.worker;

import dev.knotwork.protocol.NodeMessage.Usage;

/** A worker's totals for one function in one run. */
final class Tally {
    enum Figure {
        REQUESTS,
        EXECUTIONS,
        NANOS,
        RESULT_BYTES
    }

    final RunRecord run;
    private final SlotCounters counters;

    Tally(RunRecord run, int slots) {
        this.run = run;
        counters = new SlotCounters(slots);
    }

    void add(int slot, Figure figure, long amount) {
        counters.add(slot, figure.ordinal(), amount);
    }

    Usage usage(long runId, String function) {
        return new Usage(
                runId,
                function,
                total(Figure.REQUESTS),
                total(Figure.EXECUTIONS),
                total(Figure.NANOS),
                total(Figure.RESULT_BYTES));
    }

    long total(Figure figure) {
        return counters.total(figure.ordinal());
    }
}
