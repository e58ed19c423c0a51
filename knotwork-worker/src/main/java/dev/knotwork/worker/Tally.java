package dev.knotwork.worker;

import java.util.concurrent.atomic.LongAdder;

/** A worker's totals for one function in one run. */
final class Tally {
    final RunRecord run;
    final LongAdder requests = new LongAdder();
    final LongAdder executions = new LongAdder();
    final LongAdder nanos = new LongAdder();
    final LongAdder resultBytes = new LongAdder();

    Tally(RunRecord run) {
        this.run = run;
    }
}
