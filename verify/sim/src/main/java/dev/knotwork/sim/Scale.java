package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.WorkMessage.Followed;
import dev.knotwork.protocol.WorkMessage.Stalled;
import dev.knotwork.sim.cluster.Client;
import dev.knotwork.sim.cluster.Faults;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.Node;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Programs;
import dev.knotwork.sim.program.Script;
import dev.knotwork.sim.program.Script.Call;
import dev.knotwork.sim.program.Script.Each;
import dev.knotwork.sim.program.Script.Work;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The hazards that show only on a large cluster or a large graph. */
final class Scale {
    private static final int WORKERS = 800;
    private static final long LIMIT_NANOS = 600 * SECONDS;
    private static final List<Long> ROOT = List.of(0L);

    private Scale() {}

    /** 20,000 calls all wait for one. */
    static void hotKey(Trial trial) {
        int callers = 20_000;
        World world = trial.start(Shape.of(trial.workers(WORKERS)), Programs.crowd(callers, 3 * SECONDS));
        Key hot = Program.keyOf(callers + 1L);
        Map<String, Integer> requests = new TreeMap<>();
        world.network.taps.add(new Network.Tap() {
            @Override
            public void sent(SimLink link, Message message) {
                boolean asks = message instanceof KeyMessage.Claim || message instanceof KeyMessage.Watch;
                if (asks
                        && ((KeyMessage) message).key().equals(hot)
                        && link.hello().role() == Hello.Role.HUB) {
                    requests.merge(link.node.name, 1, Integer::sum);
                }
            }
        });
        world.submit(ROOT);
        world.await(LIMIT_NANOS, "Not every caller attached", () -> attached(world, hot) == callers);
        trial.note(
                "workers with callers",
                world.liveWorkers().stream()
                        .filter(worker -> worker.awaited.containsKey(hot))
                        .count());
        finish(trial, world);
        trial.note("executions of the key", world.oracle.executions(callers + 1L));
        trial.note("hubs that asked its shard", requests.size());
        trial.note(
                "requests at its shard",
                requests.values().stream().mapToInt(Integer::intValue).sum());
        requests.forEach((hub, count) ->
                Violation.unless(count == 1, () -> hub + " asked the shard " + count + " times for one key"));
    }

    /** 70,000 calls in groups gather behind one, on three workers whose slots another run fills with calls of 20 ms. */
    static void crowdAmidWork(Trial trial) {
        int groups = 280;
        int each = 250;
        long slow = 1_000_000;
        Program program = id -> {
            if (id >= slow) {
                return Script.of(new Script.Work(id == slow ? LIMIT_NANOS : 20 * MILLIS));
            }
            return id > groups
                    ? Script.of(new Script.Work(MILLIS / 20), new Script.Call(slow, false))
                    : Script.of(new Script.Each(
                            id == 0 ? Programs.range(1, groups) : Programs.range(1000 * id, each), true));
        };
        World world = trial.start(new Shape(3, 4, 2, MILLIS, 400 << 20, 10_000), program);
        world.submitPaced(Programs.range(slow + 1, 50_000));
        world.clock.pass(SECONDS);
        world.submit(ROOT);
        trial.noteSeconds(
                "seconds until all are attached",
                world.await(
                        60 * SECONDS,
                        "Not every caller attached",
                        () -> attached(world, Program.keyOf(slow)) >= (long) groups * each));
    }

    /** A tree twelve deep, in which far more parents wait than there are slots. */
    static void deep(Trial trial) {
        World world = trial.start(Shape.of(trial.workers(WORKERS)), Programs.tree(2, 12, 200 * MILLIS));
        LongSummaryStatistics waiting = new LongSummaryStatistics();
        world.clock.every(
                50 * MILLIS,
                () -> waiting.accept(world.liveWorkers().stream()
                        .flatMap(worker -> worker.frames.stream())
                        .filter(frame -> frame.task() == null && frame.depth() <= 12)
                        .count()));
        world.submit(ROOT);
        finish(trial, world);
        trial.note("slots", world.shape.workers());
        trial.note("most parents waiting", waiting.getMax());
    }

    /** A worker is lost with 50,000 callers attached to its call. Its hub and the shard's leader may go too. */
    static void lostWorker(Trial trial, Faults.Kind kind, boolean withServers) {
        int callers = 50_000;
        long slow = callers + 1L;
        Key hot = Program.keyOf(slow);
        World world = trial.start(Shape.of(trial.workers(WORKERS)), Programs.crowd(callers, 12 * SECONDS));
        world.submit(ROOT);
        world.await(LIMIT_NANOS, "Not every caller attached", () -> attached(world, hot) == callers);
        Node holder = world.liveWorkers().stream()
                .filter(worker -> worker.frames.stream()
                        .anyMatch(frame -> frame.task() == null && frame.key().equals(hot)))
                .findFirst()
                .orElseThrow()
                .node;
        Set<Machine> victims = new LinkedHashSet<>(List.of(holder.machine));
        if (withServers) {
            victims.add(holder.links().getFirst().remote);
            victims.add(world.groups.get(hot.shard(World.SHARDS)).leader().orElseThrow());
        }
        new Faults(world, trial::log).strike(kind, List.copyOf(victims), 15 * SECONDS);
        trial.noteSeconds(
                "seconds until it runs again",
                world.await(10 * SECONDS, "P4: the call was not reassigned", () -> world.oracle.executions(slow) > 1));
        finish(trial, world);
        int executions = world.oracle.executions(slow);
        Violation.unless(executions == 2, () -> "The lost call ran " + executions + " times");
    }

    /** One top-level call, with ample work beneath it, on an idle cluster. */
    static void fill(Trial trial, Program program) {
        World world = trial.start(Shape.of(trial.workers(WORKERS)), program);
        long start = world.clock.now();
        world.submit(ROOT);
        for (int percent : List.of(50, 95)) {
            world.await(
                    5 * SECONDS - (world.clock.now() - start),
                    "The cluster was not " + percent + "% busy",
                    () -> 100
                                    * world.liveWorkers().stream()
                                            .filter(worker -> worker.idleSlots() == 0)
                                            .count()
                            >= (long) percent * world.shape.workers());
            trial.noteSeconds("seconds until " + percent + "% are busy", world.clock.now() - start);
        }
    }

    /** Messages while there is no work, and while there is too little to go round. */
    static void quiet(Trial trial) {
        Program chain = Programs.chain(1_000_000, MILLIS);
        Program tail = id -> id == 0
                ? Script.of(new Each(Programs.range(1, 4000), true), new Work(5 * SECONDS), new Call(999_700, false))
                : id <= 4000 ? Script.of(new Work(10 * MILLIS)) : chain.script(id);
        World world = trial.start(Shape.of(trial.workers(WORKERS)), tail);
        Traffic.measure(trial, world, "idle", 2 * SECONDS);
        world.submit(ROOT);
        world.await(LIMIT_NANOS, "The map did not run", () -> world.oracle.distinct() > 4000);
        world.clock.pass(SECONDS);
        Traffic.measure(trial, world, "one long call", 2 * SECONDS);
        world.await(LIMIT_NANOS, "The chain did not start", () -> world.oracle.distinct() > 4001);
        Traffic.measure(trial, world, "a chain", 2 * SECONDS);
        finish(trial, world);
    }

    /** Far more calls must wait at once than the budget has room for. */
    static void underTinyBudget(Trial trial, int workers, Program program) {
        World world = trial.start(Shape.of(trial.workers(workers)).withBudget(64 << 10), program);
        LongSummaryStatistics used = new LongSummaryStatistics();
        world.clock.every(50 * MILLIS, () -> world.liveWorkers().forEach(worker -> used.accept(worker.usedBytes())));
        world.submit(ROOT);
        finish(trial, world);
        trial.note("most KB on one worker", used.getMax() >> 10);
    }

    /** A cycle of 50 calls, entered at every one of them. */
    static void cycle(Trial trial) {
        World world = trial.start(Shape.of(trial.workers(40)), Programs.ring(50));
        Client client = world.submit(Programs.range(0, 50));
        trial.noteSeconds("seconds", world.finish(10 * SECONDS));
        Violation.unless(client.outcomes.stream().allMatch(Outcomes::isFailure), () -> "A cycle had a value");
        world.drain(LIMIT_NANOS);
    }

    /** 50,000 calls wait for a slow one. Beside them is a cycle of 200, entered at every one of its calls. */
    static void cycleInCrowd(Trial trial) {
        int callers = 50_000;
        int length = 200;
        long first = callers + 2L;
        Program crowd = Programs.crowd(callers, 30 * SECONDS);
        Program program = id -> id < first
                ? crowd.script(id)
                : Script.of(new Script.Block(10 * SECONDS), new Script.Call(first + (id - first + 77) % length, false));
        World world = trial.start(Shape.of(trial.workers(100)), program);
        Client client = world.submit(Stream.concat(Programs.range(first, length).stream(), ROOT.stream())
                .toList());
        watchWaits(trial, world, client);
    }

    /** 40 chains of 1,000 calls take 40 s to come back up. Beside them, a chain of 100 leads into a cycle of 50. */
    static void cycleAmidChains(Trial trial) {
        int chains = 40;
        long first = 1000L * chains;
        Program program = id -> id >= first
                ? Script.of(new Call(id < first + 149 ? id + 1 : first + 100, false))
                : id % 1000 == 999 ? Script.of() : Script.of(new Call(id + 1, false), new Work(16 * MILLIS));
        World world = trial.start(new Shape(4, 4, 0, 300 * MICROS, 6L << 30, 100_000), program);
        Client client = world.submit(Programs.range(0, chains + 1L).stream()
                .map(i -> first - 1000 * i)
                .toList());
        watchWaits(trial, world, client);
    }

    private static void watchWaits(Trial trial, World world, Client client) {
        LongSummaryStatistics waits = new LongSummaryStatistics();
        world.clock.pass(5 * SECONDS);
        world.network.taps.add(new Network.Tap() {
            @Override
            public void received(SimLink link, Message message) {
                if (link.node.name.startsWith("coordinator")) {
                    waits.accept(
                            message instanceof Stalled sample ? sample.edges().size() : 0);
                    waits.accept(
                            message instanceof Followed trails ? trails.edges().size() : 0);
                }
            }
        });
        world.clock.pass(20 * SECONDS);
        trial.note("waits/s at the control leader", waits.getSum() / 20);
        trial.note(
                "calls failed",
                client.outcomes.stream()
                        .filter(Objects::nonNull)
                        .filter(Outcomes::isFailure)
                        .count());
        finish(trial, world);
    }

    private static long attached(World world, Key key) {
        return world.liveWorkers().stream()
                .mapToLong(worker -> worker.awaited.getOrDefault(key, 0))
                .sum();
    }

    private static void finish(Trial trial, World world) {
        long start = world.clients.getFirst().startedAt;
        world.finish(LIMIT_NANOS);
        trial.noteSeconds("seconds", world.clock.now() - start);
        world.drain(LIMIT_NANOS);
    }
}
