package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingLong;

import dev.knotwork.sim.cluster.Client;
import dev.knotwork.sim.cluster.Faults;
import dev.knotwork.sim.cluster.ScriptedWorker;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Costs;
import dev.knotwork.sim.net.SimLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * Several users rerun the night at once beside an analyst, while one shard cannot keep up, and a worker is killed. Then all cancel.
 *
 * <p>A worker here has one slot, and stands for one of eight. So each call stands for eight, and costs its loop as much.
 */
final class Overload {
    private static final int STANDS_FOR = 8;
    private static final int VALUATIONS = 20_000;
    private static final long WARM_NANOS = 4 * SECONDS;
    private static final long WATCHED_NANOS = 8 * SECONDS;

    private static final Costs WORKER = new Costs(15 * MICROS, 25 * MICROS, 380 * STANDS_FOR, 3 * MICROS, false);
    private static final Costs SLOW_SHARD = new Costs(10 * MICROS, 26 * MICROS, 100 * MICROS, 0, false);
    private static final long SLOW_BYTE_NANOS = 10 * MICROS;

    private Overload() {}

    /** Ten equal users share workers whose slots mostly wait, since their round trips are as long as full servers make them. */
    static void afar(Trial trial) {
        Shape shape = new Shape(trial.workers(2), 1, 1, 150 * MILLIS, (10L << 30) / STANDS_FOR, 10_000, 1, 10);
        World world = trial.start(shape, new Night(4 * MICROS));
        world.workerMachines.forEach(machine -> machine.costs = WORKER);
        for (int run = 0; run < 10; run++) {
            world.submitPaced(Night.valuations(run, VALUATIONS));
        }
        world.clock.pass(WARM_NANOS + WATCHED_NANOS);
        LongSummaryStatistics calls =
                world.oracle.executed().boxed().collect(groupingBy(Night::scenarioOf, counting())).values().stream()
                        .collect(summarizingLong(count -> count));
        trial.note(
                "the least served run's calls, in percent of the most served's", 100 * calls.getMin() / calls.getMax());
    }

    static void play(Trial trial, int runs) {
        Shape shape = new Shape(trial.workers(4), 1, 1, 2 * MILLIS, (10L << 30) / STANDS_FOR, 10_000, 1, 10);
        World world = trial.start(shape, new Night(30 * MICROS));
        world.workerMachines.forEach(machine -> machine.costs = WORKER);
        world.readNanos = STANDS_FOR * MICROS;
        world.coordinators.forEach(machine -> {
            SimLoop shard = machine.nodes.getFirst().loops.get(0);
            if (shard != null) {
                shard.ownCosts = SLOW_SHARD;
                shard.sectionByteNanos = SLOW_BYTE_NANOS;
            }
        });
        List<Client> users = new ArrayList<>();
        for (int run = 0; run < runs; run++) {
            users.add(world.submitPaced(Night.valuations(run, VALUATIONS)));
        }
        List<Long> waits = new ArrayList<>();
        long endsAt = world.clock.now() + WARM_NANOS + WATCHED_NANOS;
        FullNight.ask(world, world.submit(List.of()), () -> world.clock.now() < endsAt, waits);
        int[] mostLive = {0};
        world.clock.every(SECONDS / 2, () -> {
            int live = world.liveWorkers().stream()
                    .mapToInt(ScriptedWorker::liveCalls)
                    .max()
                    .orElse(0);
            mostLive[0] = Math.max(mostLive[0], live);
            trial.log(live + " live calls on the fullest worker, and " + world.oracle.savedCount() + " saved");
        });
        world.clock.pass(WARM_NANOS);

        new Faults(world, trial::log).strike(Faults.Kind.KILL, world.workerMachines.subList(0, 1), 3600 * SECONDS);
        world.clock.pass(WATCHED_NANOS);
        trial.note("results a second", world.oracle.savedCount() * SECONDS / (WARM_NANOS + WATCHED_NANOS));
        trial.note("most live calls on a worker", mostLive[0]);
        trial.note(
                "longest turn of a worker, in ms",
                world.liveWorkers().stream()
                                .mapToLong(ScriptedWorker::longestTurnNanos)
                                .max()
                                .orElseThrow()
                        / MILLIS);

        IntSummaryStatistics answers = users.stream().mapToInt(Client::answered).summaryStatistics();
        trial.note(
                "the least served run's answers, in percent of the most served's",
                100 * answers.getMin() / answers.getMax());

        users.forEach(Client::cancel);
        long[] saved = {-1};
        long cancelledAt = world.clock.now();
        while (saved[0] != world.oracle.savedCount()) {
            saved[0] = world.oracle.savedCount();
            world.clock.pass(SECONDS / 2);
        }
        trial.noteSeconds("seconds from the cancel until nothing more is saved", world.clock.now() - cancelledAt);
        trial.noteSeconds("an analyst's longest wait", Collections.max(waits));
    }
}
