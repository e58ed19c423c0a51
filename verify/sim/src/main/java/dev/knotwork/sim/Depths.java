package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;

import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Programs;
import dev.knotwork.sim.program.Script;
import dev.knotwork.sim.program.Script.Loop;
import dev.knotwork.sim.program.Script.Work;
import java.util.List;

/**
 * Recursions in plain calls that are hundreds or thousands deep, on workers of 8 slots. Up to four share a machine. The work
 * of a call grows with their number, so that a level has the same work for each slot.
 */
final class Depths {
    private static final int SLOTS = 8;
    private static final int ON_ONE_MACHINE = 4;

    private Depths() {}

    /** A binomial tree, whose nodes work once they have the two after them. A call's number holds its step and its node. */
    static void triangle(Trial trial) {
        int steps = 700;
        Shape shape = shape(trial);
        long work = 250 * MICROS * shape.workers();
        Program tree = id -> id / steps == steps - 1
                ? Script.of(new Work(work))
                : Script.of(new Loop(List.of(id + steps, id + steps + 1)), new Work(work));
        Balance.play(trial, shape, tree, List.of(0L), work * steps * (steps + 1) / 2);
    }

    /** An alignment, whose cells work before they ask for their three neighbours. */
    static void square(Trial trial) {
        int side = 500;
        Shape shape = shape(trial);
        long work = 250 * MICROS * shape.workers();
        Program grid = id -> id / (side + 1) == side || id % (side + 1) == side
                ? Script.of()
                : Script.of(new Work(work), new Loop(List.of(id + side + 1, id + 1, id + side + 2)));
        Balance.play(trial, shape, grid, List.of(0L), work * side * side);
    }

    /** An edit distance on two workers in whose memory a fifth of its cells could wait. */
    static void cramped(Trial trial) {
        int side = 300;
        Program grid = id -> id / (side + 1) == side || id % (side + 1) == side
                ? Script.of()
                : Script.of(new Loop(List.of(id + side + 1, id + 1, id + side + 2)), new Work(20 * MICROS));
        World world = trial.start(new Shape(trial.workers(2), 4, 0, 300 * MICROS, 300L * side * side, 100_000), grid);
        world.submit(List.of(0L));
        trial.noteSeconds("seconds", world.finish(600_000 * MILLIS));
    }

    /** Each top-level call is a chain, which works on its way back. */
    static void chains(Trial trial) {
        int chains = 300;
        int levels = 800;
        Shape shape = shape(trial);
        long work = 200 * MICROS * shape.workers();
        Program chain = id -> id / chains == levels - 1
                ? Script.of(new Work(work))
                : Script.of(new Loop(List.of(id + chains)), new Work(work));
        Balance.play(trial, shape, chain, Programs.range(0, chains), work * chains * levels);
    }

    private static Shape shape(Trial trial) {
        int workers = trial.workers(ON_ONE_MACHINE);
        boolean isLocal = workers <= ON_ONE_MACHINE;
        return new Shape(workers, SLOTS, isLocal ? 0 : 4, isLocal ? 300 * MICROS : 2 * MILLIS, 6L << 30, 100_000);
    }
}
