package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.sim.cluster.Faults;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Programs;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Nodes that are slow, but never silent. */
final class Sickness {
    private static final long LIMIT_NANOS = 600 * SECONDS;
    private static final long FAULT_NANOS = 120 * SECONDS;

    /** About 20 s on 80 slots. */
    private static final Program TREE = Programs.tree(25, 3, 100 * MILLIS);

    private Sickness() {}

    static void chaos(Trial trial) {
        Chaos.play(
                trial,
                true,
                1,
                Collections.nCopies(3, Faults.CREEPING).stream()
                        .flatMap(List::stream)
                        .toList());
    }

    /** One node falls sick as a run begins. The same run is played first with that node dead. */
    static void againstDeath(Trial trial, Faults.Kind kind, Function<World, Machine> choice) {
        World other = new World(new Clock(trial.clock.random.nextLong()), shape(trial), TREE);
        other.boot();
        new Faults(other, _ -> {}).strike(Faults.Kind.KILL, List.of(choice.apply(other)), FAULT_NANOS);
        other.submit(List.of(0L));
        long dead = other.finish(LIMIT_NANOS);

        World world = trial.start(shape(trial), TREE);
        Machine victim = choice.apply(world);
        Faults faults = new Faults(world, trial::log);
        faults.strike(kind, List.of(victim), FAULT_NANOS);
        world.submit(List.of(0L));
        long noticed = world.await(
                15 * SECONDS,
                victim + " was not set aside",
                () -> !world.setAside.now().isEmpty());
        long sick = noticed + world.finish(LIMIT_NANOS);
        trial.noteSeconds("seconds until it is set aside", noticed);
        trial.noteSeconds("seconds with it dead", dead);
        trial.note("percent of that with it sick", 100 * sick / dead);

        world.clock.pass(faults.mendedAt() - world.clock.now());
        world.await(
                40 * SECONDS,
                victim + " did not come back",
                () -> world.setAside.now().isEmpty());
        Violation.unless(
                world.setAside.ever.equals(Set.of(victim.name)), () -> "These were set aside: " + world.setAside.ever);
        world.drain(LIMIT_NANOS);
    }

    static Machine worker(World world) {
        return world.workerMachines.getLast();
    }

    static Machine hub(World world) {
        return world.hubs.getLast();
    }

    static Machine leader(World world) {
        return world.clock.pick(world.groups).leader().orElseThrow();
    }

    /** Half of the machines have half of their cores. The oracle lets no call run twice. */
    static void unequal(Trial trial) {
        World world = trial.start(shape(trial), TREE);
        for (List<Machine> role : List.of(world.workerMachines, world.hubs, world.coordinators)) {
            role.forEach(machine -> machine.starvation = trial.clock.oneIn(2) ? 2 : 1);
        }
        world.submit(List.of(0L));
        trial.noteSeconds("seconds", world.finish(LIMIT_NANOS));
        trial.note("nodes set aside", world.setAside.ever.size());
        world.drain(LIMIT_NANOS);
    }

    private static Shape shape(Trial trial) {
        return new Shape(trial.workers(20), 4, 3, 500 * MICROS, 300 << 20, 10_000);
    }
}
