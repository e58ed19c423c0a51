package dev.knotwork.worker.call;

import dev.knotwork.worker.core.Lane;
import dev.knotwork.worker.slot.RunLane;
import java.util.HashMap;
import java.util.Map;

/** The runs that have closed on one copy of a program, for as long as their code may go on. Only the scheduler's thread uses it. */
final class ClosedRuns {
    private static final long UNSEEN = -1;

    /** How many steps each had taken at the last look, if it had nothing to do then. */
    private final Map<RunLane, Long> steps = new HashMap<>();

    void add(RunLane run) {
        steps.put(run, UNSEEN);
    }

    /** A step is counted nowhere while it passes from a queue to a slot, so a run must be still at two looks in a row. */
    boolean haveAllStopped() {
        steps.entrySet().removeIf(run -> {
            Lane.Load load = run.getKey().load();
            boolean isStill = load.ready() == 0 && load.running() == 0 && load.blocked() == 0;
            return run.setValue(isStill ? load.steps() : UNSEEN) == load.steps() && isStill;
        });
        return steps.isEmpty();
    }
}
