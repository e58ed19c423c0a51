package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.Hello;
import dev.knotwork.sim.cluster.Client;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Costs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A few seconds of the night on 800 workers of 8 slots, with servers sized as the manual says, and analysts beside it.
 *
 * <p>23 million calls a second are too many to simulate. So each call stands for twenty at COST 100: its work and its
 * messages cost twenty times as much, while frames, turns and the network take their real times. The costs are those of
 * journal/trunks.md.
 */
final class FullNight {
    private static final int STANDS_FOR = 20;
    private static final int SLOTS = 8;
    private static final int VALUATIONS_FOR_A_WORKER = 90;
    private static final int ANALYSTS = 8;
    private static final long SAMPLE_NANOS = 250 * MILLIS;

    private static final Costs WORKER = new Costs(15 * MICROS, 25 * MICROS, 380 * STANDS_FOR, 2900 * STANDS_FOR, false);
    private static final Costs HUB = new Costs(5 * MICROS, 8 * MICROS, 100 * STANDS_FOR, 0, false);

    /** Its one switchboard stands for its machine's network too. */
    private static final Costs COORDINATOR = new Costs(5 * MICROS, 50 * MICROS, 310 * STANDS_FOR, 0, false);

    /** Its messages do not grow with the calls, and other threads serve its sockets. */
    private static final Costs CONTROL = new Costs(5 * MICROS, 8 * MICROS, 2 * MICROS, 0, false);

    private FullNight() {}

    static void play(Trial trial) {
        int workers = trial.workers(800);
        Shape shape = new Shape(
                workers,
                SLOTS,
                Math.ceilDiv(workers, 16),
                2 * MILLIS,
                2L << 30,
                20_000,
                Math.ceilDiv(workers, 100),
                10);
        World world = trial.start(shape, new Night());
        world.workerMachines.forEach(machine -> machine.costs = WORKER);
        // A call of the plain night stands for ten.
        world.workerMachines.forEach(machine -> machine.slowness = STANDS_FOR / 10);
        world.hubs.forEach(machine -> machine.costs = HUB);
        world.coordinators.forEach(machine -> machine.costs = COORDINATOR);
        world.coordinators.stream()
                .flatMap(machine ->
                        Stream.ofNullable(machine.nodes.getFirst().loops.get(Hello.CONTROL)))
                .forEach(loop -> loop.ownCosts = CONTROL);

        List<Long> valuations = Night.valuations((long) VALUATIONS_FOR_A_WORKER * workers);
        Client night = world.submitPaced(valuations);
        List<Long> waits = new ArrayList<>();
        for (int i = 0; i < ANALYSTS; i++) {
            ask(world, world.submit(List.of()), () -> night.outcomes.size() < valuations.size() / 2, waits);
        }
        List<Long> begun = new ArrayList<>(List.of(0L));
        world.clock.every(SAMPLE_NANOS, () -> begun.add(world.oracle.executions()));
        long took = world.finish(600 * SECONDS);

        long[] rates = IntStream.range(1, begun.size())
                .mapToLong(i -> (begun.get(i) - begun.get(i - 1)) * STANDS_FOR * SECONDS / SAMPLE_NANOS)
                .toArray();
        trial.log("Results a second, each quarter of a second: " + Arrays.toString(rates));
        Arrays.sort(rates);
        Collections.sort(waits);
        trial.noteSeconds("seconds", took);
        trial.note("results a second, at the median", rates[rates.length / 2]);
        trial.noteSeconds("an analyst's call, at the median", waits.get(waits.size() / 2));
        trial.noteSeconds("an analyst's call, at p99", waits.get(waits.size() * 99 / 100));
        Night.noteLoops(trial, world, took);
    }

    /** Has an analyst value one new position after another. */
    static void ask(World world, Client analyst, BooleanSupplier goesOn, List<Long> waits) {
        long askedAt = world.clock.now();
        int answered = analyst.outcomes.size();
        analyst.add(Night.positionApart(world.clock.random.nextLong()));
        when(world, () -> analyst.outcomes.size() > answered, () -> {
            waits.add(world.clock.now() - askedAt);
            if (goesOn.getAsBoolean()) {
                ask(world, analyst, goesOn, waits);
            }
        });
    }

    private static void when(World world, BooleanSupplier happened, Runnable then) {
        world.clock.after(MILLIS, happened.getAsBoolean() ? then : () -> when(world, happened, then));
    }
}
