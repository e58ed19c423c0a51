package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.sim.cluster.Client;
import dev.knotwork.sim.cluster.Faults;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Costs;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.SimLoop;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Programs;
import dev.knotwork.sim.program.Script;
import dev.knotwork.sim.program.Script.Call;
import dev.knotwork.sim.program.Script.Each;
import dev.knotwork.sim.program.Script.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Analysts who each make a small call a second, twelve deep, while a night of short calls saturates one kind of server. */
final class Analysts implements Program {
    private static final long ROUND_TRIP = 2 * MILLIS;
    private static final long IDLE_NANOS = 2 * SECONDS;
    private static final long NIGHT_NANOS = 2 * SECONDS;
    private static final long PAUSE_NANOS = SECONDS;
    private static final int VALUATIONS = 20_000;
    private static final int POSITIONS = 200;
    private static final int BOOKS = 11;
    private static final int LEAVES = 20;

    /** The night's calls come before this number. Each small call has a hundred numbers after it. */
    private static final long FIRST_SMALL = 100_000_000;

    enum Bottleneck {
        HUB,
        SHARD
    }

    private final World world;
    private final List<Long> waits = new ArrayList<>();
    private long nextSmall = FIRST_SMALL;
    private int waiting;
    private boolean stopped;

    private Analysts(Trial trial) {
        world = trial.start(new Shape(trial.workers(3), 8, 1, ROUND_TRIP, 4L << 30, 10_000, 1, 2), this);
    }

    @Override
    public Script script(long id) {
        if (id < FIRST_SMALL) {
            return Script.of(
                    id < VALUATIONS
                            ? new Each(Programs.range(VALUATIONS + id * POSITIONS, POSITIONS), true)
                            : new Work(15 * MICROS));
        }
        long level = id % 100;
        if (level < BOOKS - 1) {
            return Script.of(new Call(id + 1, false), new Work(2 * MICROS));
        }
        return Script.of(level < BOOKS ? new Each(Programs.range(id + 1, LEAVES), true) : new Work(100 * MICROS));
    }

    static void play(Trial trial, Bottleneck bottleneck) {
        new Analysts(trial).besideTheNight(trial, bottleneck);
    }

    /** A worker stops for a collection of garbage, which is long enough for its hub to tell the full shards that it is late. */
    static void playAmidPauses(Trial trial) {
        Analysts analysts = new Analysts(trial);
        World world = analysts.world;
        Faults faults = new Faults(world, trial::log);
        world.clock.after(
                IDLE_NANOS + NIGHT_NANOS / 4,
                () -> faults.strike(Faults.Kind.PAUSE, world.workerMachines.subList(0, 1), PAUSE_NANOS));
        analysts.besideTheNight(trial, Bottleneck.SHARD);
    }

    /** A shard gets a new leader that is far slower than the last, so the night's whole windows come to stand in front of it. */
    static void playAmidAChangeOfLeader(Trial trial) {
        Analysts analysts = new Analysts(trial);
        World world = analysts.world;
        world.clock.after(IDLE_NANOS + NIGHT_NANOS / 4, () -> {
            for (Machine machine : world.coordinators) {
                SimLoop shard =
                        Objects.requireNonNull(machine.nodes.getFirst().loops.get(0));
                shard.ownCosts = new Costs(10 * MICROS, 26 * MICROS, 150 * MICROS, 0, false);
                shard.sectionByteNanos = 6000;
            }
            world.groups.getFirst().depose();
        });
        analysts.callThroughout(trial);
    }

    private void besideTheNight(Trial trial, Bottleneck bottleneck) {
        boolean isHub = bottleneck == Bottleneck.HUB;
        for (Machine machine : isHub ? world.hubs : world.coordinators) {
            machine.nodes.getFirst().loops.forEach((service, loop) -> {
                if (isHub || service >= 0) {
                    loop.ownCosts = new Costs(10 * MICROS, 26 * MICROS, (isHub ? 2 : 7) * MICROS, 0, false);
                    loop.sectionByteNanos = isHub ? 300 : 600;
                }
            });
        }
        callThroughout(trial);
    }

    private void callThroughout(Trial trial) {
        for (int i = 0; i < 20; i++) {
            world.clock.after(i * 50L * MILLIS, () -> call(world.submit(List.of())));
        }
        world.clock.pass(IDLE_NANOS);
        note(trial, "idle");
        long before = world.oracle.distinct();
        world.submitPaced(Programs.range(0, VALUATIONS));
        world.clock.pass(NIGHT_NANOS);
        trial.note("the night's calls a second", (world.oracle.distinct() - before) * SECONDS / NIGHT_NANOS);
        stopped = true;
        world.await(10 * SECONDS, "Not every small call ended", () -> waiting == 0);
        note(trial, "beside the night");
    }

    private void call(Client client) {
        if (!stopped) {
            waiting++;
            client.add(nextSmall);
            nextSmall += 100;
            await(client, client.outcomes.size(), world.clock.now());
        }
    }

    private void await(Client client, int answered, long began) {
        if (client.outcomes.size() == answered) {
            world.clock.after(MILLIS, () -> await(client, answered, began));
        } else {
            waiting--;
            waits.add(world.clock.now() - began);
            world.clock.after(world.clock.random.nextLong(500 * MILLIS, 1500 * MILLIS), () -> call(client));
        }
    }

    private void note(Trial trial, String when) {
        waits.sort(null);
        trial.note("median ms " + when, waits.get(waits.size() / 2) / MILLIS);
        trial.note("longest ms " + when, waits.getLast() / MILLIS);
        waits.clear();
    }
}
