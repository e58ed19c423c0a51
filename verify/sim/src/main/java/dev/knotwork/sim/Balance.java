package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Programs;
import dev.knotwork.sim.program.Script;
import dev.knotwork.sim.program.Script.Call;
import dev.knotwork.sim.program.Script.Each;
import dev.knotwork.sim.program.Script.Fork;
import dev.knotwork.sim.program.Script.Join;
import dev.knotwork.sim.program.Script.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How well one top-level call keeps 32 slots on one machine busy, when it is hard to share out. */
final class Balance {
    static final int SLOTS = 32;

    private Balance() {}

    /** Every cell of a shared grid has begun long before any can do its work. */
    static void wavefront(Trial trial) {
        play(trial, Programs.grid(120, 10 * MILLIS), 120 * 120 * 10 * MILLIS);
    }

    /** Each call forks nine tenths of its leaves. A call's number holds its first leaf and how many it has. */
    static void lopsided(Trial trial) {
        int leaves = 60_000;
        Program tree = id -> {
            long count = leaves - (id >>> 32);
            long small = Math.max(1, count / 10);
            long large = id + (small << 32);
            return count == 1
                    ? Script.of(new Work(MILLIS))
                    : Script.of(
                            new Work(MILLIS),
                            new Fork(large, true),
                            new Call(id + ((count - small) << 32) + (count - small), false),
                            new Join());
        };
        play(trial, tree, (2 * leaves - 1) * MILLIS);
    }

    /** A tree hundreds deep, whose calls give a few percent of their descendants to one child, and work last. */
    static void spine(Trial trial) {
        int calls = 160_000;
        Program tree = id -> {
            long rest = calls - (id >>> 32) - 1;
            long small = Math.min(rest, 1 + rest * new SplittableRandom(id).nextInt(50) / 1000);
            List<Long> children = Stream.of(id + ((rest + 1 - small) << 32) + 1, id + ((small + 1) << 32) + 1 + small)
                    .filter(child -> child >>> 32 < calls)
                    .toList();
            return switch (children.size()) {
                case 0 -> Script.of(new Work(MILLIS));
                case 1 -> Script.of(new Call(children.getFirst(), false), new Work(MILLIS));
                default -> Script.of(new Each(children, true), new Work(MILLIS));
            };
        };
        play(trial, tree, calls * MILLIS);
    }

    /**
     * A search in plain calls on machines of 8 slots, in which each branch takes 50 to 90% of what its elder siblings
     * left. A call's number holds its first node, and how many fewer it has than the root.
     */
    static void plainTree(Trial trial, int usualWorkers, long callNanos) {
        int workers = trial.workers(usualWorkers);
        long nodes = 36 * SECONDS / callNanos * workers;
        Program tree = id -> {
            List<Long> children = new ArrayList<>();
            long child = (id & 0xFFFF_FFFFL) + 1;
            for (long left = nodes - (id >>> 32) - 1; left > 0; ) {
                long percent = children.size() == 3 ? 100 : new SplittableRandom(child).nextInt(50, 91);
                long share = Math.max(1, left * percent / 100);
                children.add(((nodes - share) << 32) + child);
                child += share;
                left -= share;
            }
            return Script.of(new Work(callNanos), new Script.Loop(children));
        };
        play(trial, new Shape(workers, 8, 2, 3 * MILLIS, 1L << 30, 10_000), tree, nodes * callNanos);
    }

    /** An edit distance in plain calls. A call's number holds how far its row and column are from the last. */
    static void plainGrid(Trial trial) {
        int side = 250;
        Program grid = id -> id / (side + 1) == side || id % (side + 1) == side
                ? Script.of()
                : Script.of(new Script.Loop(List.of(id + side + 1, id + 1, id + side + 2)), new Work(3 * MILLIS));
        int workers = trial.workers(4);
        play(
                trial,
                new Shape(workers, SLOTS / workers, 0, 500 * MICROS, 1L << 30, 10_000),
                grid,
                3 * MILLIS * side * side);
    }

    /** One worker has all the items, and each is short. */
    static void oneMap(Trial trial) {
        play(trial, Programs.tree(300_000, 1, 320 * MICROS), 300_000 * 320 * MICROS);
    }

    /** All the items wait for one slow call, and only then do their work. */
    static void gate(Trial trial) {
        int items = 10_000;
        Program gated = id -> id == 0
                ? Script.of(new Each(Programs.range(1, items), true))
                : id <= items
                        ? Script.of(new Call(items + 1L, false), new Work(10 * MILLIS))
                        : Script.of(new Work(100 * MILLIS));
        play(trial, gated, 10 * MILLIS * items);
    }

    /** There is just one long call for each slot. */
    static void fewLong(Trial trial) {
        play(trial, Programs.tree(SLOTS, 1, SECONDS), SLOTS * SECONDS);
    }

    /** Each item makes a quick call before its long work, so it looks quick until it is too late to move it. */
    static void late(Trial trial) {
        int items = 10 * SLOTS;
        Program late = id -> id == 0
                ? Script.of(new Each(Programs.range(1, items), true))
                : id <= items
                        ? Script.of(new Call(id + items, false), new Work(100 * MILLIS))
                        : Script.of(new Work(10 * MICROS));
        play(trial, late, 100 * MILLIS * items);
    }

    /** One {@code map} after another, as in an iterative method. Each must fill the slots and drain them again. */
    static void rounds(Trial trial, int items) {
        int rounds = 50;
        List<Script.Step> maps = IntStream.range(0, rounds)
                .<Script.Step>mapToObj(round -> new Each(Programs.range(1 + (long) round * items, items), true))
                .toList();
        Script root = Script.of(maps.toArray(Script.Step[]::new));
        play(trial, id -> id == 0 ? root : Script.of(new Work(5 * MILLIS)), 5 * MILLIS * rounds * items);
    }

    private static void play(Trial trial, Program program, long workNanos) {
        int workers = trial.workers(4);
        play(
                trial,
                new Shape(workers, Math.max(1, SLOTS / workers), 0, 150 * MICROS, 1L << 30, 10_000),
                program,
                workNanos);
    }

    private static void play(Trial trial, Shape shape, Program program, long workNanos) {
        play(trial, shape, program, List.of(0L), workNanos);
    }

    static void play(Trial trial, Shape shape, Program program, List<Long> calls, long workNanos) {
        World world = trial.start(shape, program);
        world.submit(calls);
        long took = world.finish(600 * SECONDS);
        trial.note(
                "percent of the slots' time used", 100 * workNanos / ((long) shape.workers() * shape.slots() * took));
        LongSummaryStatistics executions = world.liveWorkers().stream()
                .mapToLong(worker -> worker.executions)
                .summaryStatistics();
        double mean = executions.getAverage();
        double furthest = Math.max(executions.getMax() - mean, mean - executions.getMin());
        trial.note("percent by which a worker's executions are off the mean", Math.round(100 * furthest / mean));
        trial.note(
                "entries a second in the log of one shard",
                world.groups.getFirst().log.size() * SECONDS / took);
        world.drain(600 * SECONDS);
    }
}
