package dev.knotwork.faults.workload;

import static dev.knotwork.faults.record.Event.Type.MADE;
import static dev.knotwork.faults.record.Event.Type.STARTED;

import dev.knotwork.Knot;
import dev.knotwork.faults.record.Processes;

/** Calls of seconds, which record the process that each of their executions is in. */
public final class SlowCalls {
    private static final int MILLIS = 1500;

    private SlowCalls() {}

    @Knot
    public static int slow(World world, int id) {
        // A worker's child process is lost with it.
        String where = Processes.own() + " " + Processes.parent();
        world.recorder().add(STARTED, 0, "", "SLOW:" + id, where);
        Functions.sleep(MILLIS);
        world.recorder().add(MADE, 0, "", "SLOW:" + id, where);
        return id;
    }
}
