package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.Hello;
import dev.knotwork.sim.cluster.Faults;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Costs;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Script;
import dev.knotwork.sim.program.Script.Call;
import dev.knotwork.sim.program.Script.Each;
import dev.knotwork.sim.program.Script.Work;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A stretch of the nightly run: a graph with the stress model's statistics at COST 1000, on one-slot workers. Frames
 * and wake-ups cost what they have been measured to on virtual machines, and a worker pays for them with its one core.
 */
final class Night implements Program {
    private static final int PORTFOLIOS = 40_000;
    private static final int VALUATIONS_FOR_A_WORKER = 200;
    private static final long POSITION_NANOS = 835 * MICROS;
    private static final int DEEPEST = 10;

    /** A call's number holds its kind, which for a portfolio or a book is its level, its scenario and a name. */
    private static final int POSITION = 11;

    private static final int CURVE = 12;

    private final long positionNanos;

    Night() {
        this(POSITION_NANOS);
    }

    Night(long positionNanos) {
        this.positionNanos = positionNanos;
    }

    private static long id(int kind, long scenario, long name) {
        return ((long) kind << 58) | (scenario << 50) | (name & ((1L << 50) - 1));
    }

    static long scenarioOf(long id) {
        return (id >>> 50) & 255;
    }

    @Override
    public Script script(long id) {
        int kind = (int) (id >>> 58);
        long scenario = scenarioOf(id);
        SplittableRandom data = new SplittableRandom(id(kind, 0, id));
        long nanos = positionNanos * (new SplittableRandom(id).nextInt(128) == 0 ? 20 : 1);
        if (kind == CURVE) {
            return Script.of(new Work(5 * nanos));
        }
        if (kind == POSITION) {
            return Script.of(curve(scenario, data), curve(scenario, data), new Work(nanos));
        }
        int holdings = Math.min(500, 2 + 3000 / (1 + data.nextInt(1000)));
        int draw = data.nextInt(100);
        int books = kind == DEEPEST || draw < 55 ? 0 : draw < 85 ? 1 : 2;
        List<Long> children = IntStream.range(0, holdings)
                .mapToObj(i -> id(
                        i < books ? kind + 1 : POSITION,
                        scenario,
                        i < books && data.nextInt(4) == 0 ? zipf(data, PORTFOLIOS) : data.nextLong()))
                .toList();
        return Script.of(new Each(children, true));
    }

    private static Call curve(long scenario, SplittableRandom data) {
        return new Call(id(CURVE, scenario, zipf(data, 10 * PORTFOLIOS)), false);
    }

    private static int zipf(SplittableRandom data, int size) {
        return (int) Math.pow(size, data.nextDouble());
    }

    static List<Long> valuations(long count) {
        return valuations(0, count);
    }

    static List<Long> valuations(int firstScenario, long count) {
        return LongStream.range(0, count)
                .mapToObj(i -> id(1, firstScenario + i / PORTFOLIOS, i % PORTFOLIOS))
                .toList();
    }

    /** A position under a scenario that the night does not reach. */
    static long positionApart(long name) {
        return id(POSITION, 255, name);
    }

    /** @param rough 1% of the workers are ten times slower, and 5% and a coordinator lose power at the peak */
    static void play(Trial trial, boolean rough) {
        int workers = trial.workers(800);
        Night night = new Night();
        World world = trial.start(Shape.of(workers), night);
        List<Machine> machines = world.workerMachines;
        machines.forEach(machine -> machine.costs = Costs.WORKER_VM);
        world.servers().forEach(machine -> machine.costs = Costs.SERVER_VM);
        int slow = rough ? workers / 100 : 0;
        machines.subList(0, slow).forEach(machine -> machine.slowness = 10);
        int lost = rough ? workers / 20 : 0;
        long lostAt = 5 * SECONDS;
        if (rough) {
            world.clock.after(lostAt, () -> {
                Faults faults = new Faults(world, trial::log);
                faults.strike(Faults.Kind.POWER_LOSS, machines.subList(workers - lost, workers), 3600 * SECONDS);
                faults.strike(Faults.Kind.POWER_LOSS, List.of(world.coordinators.get(1)), 3600 * SECONDS);
            });
        }
        world.submitPaced(valuations((long) VALUATIONS_FOR_A_WORKER * workers));
        List<Long> percentBusy = new ArrayList<>();
        world.clock.every(
                SECONDS / 2,
                () -> percentBusy.add(100
                        * world.liveWorkers().stream()
                                .filter(worker -> worker.slots.idle() == 0)
                                .count()
                        / workers));
        long took = world.finish(600 * SECONDS);
        trial.note(
                "half seconds with under 90% of the workers busy",
                percentBusy.stream().filter(percent -> percent < 90).count());
        trial.log("Percent of the workers busy, each half second: " + percentBusy);
        long work = world.oracle.executed().map(night::workOf).sum();
        double capacity = (workers - lost - 0.9 * slow) * (double) took + (double) lost * lostAt;
        trial.noteSeconds("seconds", took);
        trial.noteSeconds("seconds beyond perfect", (long) (took * (1 - work / capacity)));
        trial.note("percent of the capacity used", percent(work / capacity));
        LongSummaryStatistics busy = world.liveWorkers().stream()
                .mapToLong(worker -> worker.slots.busyNanos)
                .summaryStatistics();
        trial.note("percent of the time that slots were busy", percent(busy.getAverage() / took));
        trial.note("least busy worker, in percent of the mean", percent(busy.getMin() / busy.getAverage()));
        noteLoops(trial, world, took);
    }

    /** The control leader is paused in mid-run. It leads no shard, so only the dealing of top-level calls stops. */
    static void leaderless(Trial trial) {
        int workers = trial.workers(4);
        World world = trial.start(new Shape(workers, 1, 2, 2 * MILLIS, 300 << 20, 10_000, 1, 1), new Night());
        world.submitPaced(LongStream.range(0, 3000L * workers)
                .mapToObj(Night::positionApart)
                .toList());
        world.clock.pass(6 * SECONDS);
        Machine leader = world.groups.getLast().leader().orElseThrow();
        if (world.groups.getFirst().leader().orElseThrow().equals(leader)) {
            return;
        }
        LongSupplier busy = () -> world.liveWorkers().stream()
                .mapToLong(worker -> worker.slots.busyNanos)
                .sum();
        long before = busy.getAsLong();
        long watched = 4 * SECONDS;
        new Faults(world, trial::log).strike(Faults.Kind.PAUSE, List.of(leader), watched);
        world.clock.pass(watched);
        trial.note("percent busy meanwhile", percent((double) (busy.getAsLong() - before) / watched / workers));
        trial.noteSeconds("seconds after that", world.finish(600 * SECONDS));
    }

    static void noteLoops(Trial trial, World world, long took) {
        noteLoops(trial, "worker", world.workerMachines, _ -> true, took);
        noteLoops(trial, "hub", world.hubs, _ -> true, took);
        noteLoops(trial, "shard", world.coordinators, service -> service >= 0, took);
        noteLoops(trial, "switchboard", world.coordinators, service -> service == Hello.TRUNK, took);
        noteLoops(trial, "control member", world.coordinators, service -> service == Hello.CONTROL, took);
    }

    /** Notes the load on the busiest loop of these machines. */
    private static void noteLoops(Trial trial, String role, List<Machine> machines, IntPredicate services, long took) {
        machines.stream()
                .flatMap(machine -> machine.nodes.stream())
                .flatMap(node ->
                        node.loops.keySet().stream().filter(services::test).map(node.loops::get))
                .max(Comparator.comparingLong(loop -> loop.spentNanos))
                .ifPresent(loop -> {
                    trial.note(
                            "busiest " + role + "'s loop: percent of a core", percent((double) loop.spentNanos / took));
                    trial.note("busiest " + role + "'s loop: frames a second", loop.frames * SECONDS / took);
                    trial.note("busiest " + role + "'s loop: turns a second", loop.turns * SECONDS / took);
                });
    }

    static double percent(double share) {
        return Math.round(1000 * share) / 10.0;
    }

    long workOf(long id) {
        return script(id).steps().getLast() instanceof Work work ? work.nanos() : 0;
    }
}
