package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Costs;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.SimLink;

/**
 * A run at COST 100 that is little but its start and its end, on workers of one core whose speeds differ twofold. Their hubs
 * keep up with a busy worker's frames, and not with an idle one's. A hub of fewer workers pays more for a frame, to be as full.
 */
final class ShortNight implements Network.Tap {
    private static final int VALUATIONS_FOR_A_WORKER = 300;
    private static final int MOST_AT_A_HUB = 32;

    /** A position takes 10 to 20 times this. */
    private static final long UNIT_NANOS = 12 * MICROS;

    private long scattered;

    private ShortNight() {}

    static void play(Trial trial) {
        int workers = trial.workers(16);
        int hubs = Math.ceilDiv(workers, MOST_AT_A_HUB);
        Night night = new Night(UNIT_NANOS);
        World world = trial.start(new Shape(workers, 1, hubs, 3 * MILLIS, 800 << 20, 100_000), night);
        for (Machine machine : world.workerMachines) {
            machine.costs = Costs.WORKER_VM;
            machine.slowness = 10 + world.clock.random.nextInt(11);
        }
        world.coordinators.forEach(machine -> machine.costs = Costs.SERVER_VM);
        long frame = workers > MOST_AT_A_HUB ? 65 * MICROS : 3500 * MICROS / workers;
        world.hubs.forEach(machine -> machine.costs = new Costs(10 * MICROS, frame, 700, 0, false));
        ShortNight watch = new ShortNight();
        world.network.taps.add(watch);

        world.submitPaced(Night.valuations((long) VALUATIONS_FOR_A_WORKER * workers));
        long took = world.finish(600 * SECONDS);
        double speed = world.workerMachines.stream()
                .mapToDouble(machine -> 1.0 / machine.slowness)
                .sum();
        trial.noteSeconds("seconds", took);
        trial.note(
                "percent of the capacity used",
                Night.percent(world.oracle.executed().map(night::workOf).sum() / speed / took));
        trial.note("percent of the calls scattered", Night.percent((double) watch.scattered / world.oracle.distinct()));
        Night.noteLoops(trial, world, took);
    }

    @Override
    public void sent(SimLink link, Message message) {
        if (message instanceof WorkMessage.Scatter scatter && link.node.name.startsWith("worker")) {
            scattered += scatter.tasks().size();
        }
    }
}
