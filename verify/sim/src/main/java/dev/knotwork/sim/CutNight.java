package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.sim.cluster.Faults;
import dev.knotwork.sim.cluster.ScriptedWorker;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Costs;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.SimLink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The night beside analysts, while two coordinators with the control leader, a quarter of the hubs and a fifth of the workers are
 * cut off silently. Each call stands for many at COST 10, and its work and messages cost that much more. Logs are not simulated,
 * so neither is the catching up of the members that return. See journal/the-cut.md.
 */
final class CutNight implements Network.Tap {
    private static final int STANDS_FOR = 200;
    private static final int ANALYSTS = 4;
    private static final long WARM_NANOS = 4 * SECONDS;
    private static final long CUT_NANOS = 8 * SECONDS;
    private static final long HEALED_NANOS = 4 * SECONDS;
    private static final long SAMPLE_NANOS = 250 * MILLIS;

    private static final Costs WORKER = new Costs(15 * MICROS, 25 * MICROS, 380 * STANDS_FOR, 0, false);
    private static final Costs HUB = new Costs(5 * MICROS, 8 * MICROS, 100 * STANDS_FOR, 0, false);
    private static final Costs COORDINATOR = new Costs(5 * MICROS, 50 * MICROS, 310 * STANDS_FOR, 0, false);
    private static final Costs CONTROL = new Costs(5 * MICROS, 8 * MICROS, 2 * MICROS, 0, false);

    private final Trial trial;
    private final World world;
    private final Set<Machine> victims = new LinkedHashSet<>();

    /** These count only what concerns the workers that are not cut off. */
    private long holds;

    private long flushes;

    private CutNight(Trial trial) {
        this.trial = trial;
        int workers = trial.workers(20);
        world = trial.start(
                new Shape(workers, 8, Math.ceilDiv(workers, 4), 2 * MILLIS, 2L << 30, 20_000, 2, 10),
                new Night(30 * MICROS * STANDS_FOR));
    }

    static void play(Trial trial) {
        new CutNight(trial).play();
    }

    private void play() {
        setCosts();
        world.submitPaced(Night.valuations(4000L * world.workerMachines.size()));
        List<Long> waits = new ArrayList<>();
        for (int i = 0; i < ANALYSTS; i++) {
            FullNight.ask(world, world.submit(List.of()), () -> true, waits);
        }
        watch(WARM_NANOS / 2);
        double before = watch(WARM_NANOS / 2);
        chooseVictims();
        world.network.taps.add(this);
        new Faults(world, trial::log).strike(Faults.Kind.PARTITION, List.copyOf(victims), CUT_NANOS);
        double left = 1
                - victims.stream().filter(world.workerMachines::contains).count()
                        / (double) world.workerMachines.size();
        noteLoss("in the cut", CUT_NANOS, before * left);
        noteLoss("after the heal", HEALED_NANOS, before);
        trial.noteSeconds("an analyst's longest wait", Collections.max(waits));
        trial.note("calls that were said to be held", holds);
        trial.note("caches that were emptied", flushes);
    }

    private void setCosts() {
        world.workerMachines.forEach(machine -> machine.costs = WORKER);
        world.hubs.forEach(machine -> machine.costs = HUB);
        world.coordinators.forEach(machine -> machine.costs = COORDINATOR);
        world.coordinators.stream()
                .flatMap(machine ->
                        Stream.ofNullable(machine.nodes.getFirst().loops.get(Hello.CONTROL)))
                .forEach(loop -> loop.ownCosts = CONTROL);
    }

    private void chooseVictims() {
        int leader = world.coordinators.indexOf(world.groups.getLast().leader().orElseThrow());
        for (int machine = 0; machine < world.coordinators.size(); machine++) {
            if (Math.floorMod(machine - leader, 5) < 2) {
                victims.add(world.coordinators.get(machine));
            }
        }
        victims.addAll(world.hubs.subList(0, Math.ceilDiv(world.hubs.size(), 4)));
        victims.addAll(world.workerMachines.subList(0, world.workerMachines.size() / 5));
    }

    private void noteLoss(String when, long nanos, double possible) {
        trial.noteSeconds("seconds of work lost " + when, (long) (nanos * (1 - watch(nanos) / possible)));
    }

    /** Lets time pass, and returns how many results were saved in each second. */
    private double watch(long nanos) {
        long first = world.oracle.savedCount();
        for (long passed = 0; passed < nanos; passed += SAMPLE_NANOS) {
            long saved = world.oracle.savedCount();
            world.clock.pass(SAMPLE_NANOS);
            trial.log((world.oracle.savedCount() - saved) + " saved, "
                    + world.liveWorkers().stream()
                            .mapToInt(ScriptedWorker::liveCalls)
                            .sum() + " live calls, "
                    + holds + " held");
        }
        return (world.oracle.savedCount() - first) * 1e9 / nanos;
    }

    @Override
    public void sent(SimLink link, Message message) {
        if (link.hello().role() != Hello.Role.WORKER
                || victims.contains(link.node.machine)
                || victims.contains(link.remote)) {
            return;
        }
        if (message instanceof NodeMessage.Retired) {
            flushes++;
        } else if (message instanceof KeyMessage.Hold) {
            holds++;
        }
    }
}
