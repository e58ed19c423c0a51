package dev.knotwork.faults.workload;

import static dev.knotwork.faults.record.Event.Type.ALIVE;
import static dev.knotwork.faults.record.Event.Type.PARKED;

import dev.knotwork.Cache;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.faults.record.Processes;
import dev.knotwork.faults.record.Recorder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** The part of the workload that fills a large fleet. Its calls are too many to record one by one where they run. */
public final class Multitudes {
    /** Starts the line that a call with a crowd of callers prints. */
    public static final String HOLDER = "held by ";

    private static final int GROUP = 250;
    private static final int TICK_MILLIS = 250;
    private static final int DEPTH = 12;
    private static final int LEAF_MILLIS = 20;

    /** The parents in a deep tree that have begun in this process and not ended, and the most that was recorded. */
    @Cache
    private static final AtomicInteger WAITING = new AtomicInteger();

    @Cache
    private static final AtomicInteger RECORDED = new AtomicInteger();

    /** What one of many callers got, and when it asked. */
    public record Seen(long since, String value) {}

    /** What all the callers of one call got. */
    public record Answers(List<Seen> seen) {}

    private Multitudes() {}

    @Knot
    public static Answers crowd(World world, Call shared) {
        List<List<Seen>> groups = Knotwork.map(range(0, shared.callers() / GROUP), it -> group(world, shared, it));
        return new Answers(groups.stream().flatMap(List::stream).toList());
    }

    @Knot
    static List<Seen> group(World world, Call shared, long group) {
        return Knotwork.map(range(group * GROUP, GROUP), number -> caller(world, shared, number));
    }

    @Knot
    static Seen caller(World world, Call shared, long number) {
        return new Seen(Recorder.now(), Functions.outcome(world, shared));
    }

    /** The body of a call that a crowd waits for. */
    static void hold(World world, Call call) {
        System.out.println(HOLDER + Processes.workerName() + ", process " + Processes.own());
        showLifeUntil(world, call, () -> Recorder.now() >= call.id());
    }

    static void showLifeUntil(World world, Call call, BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            world.recorder().add(ALIVE, 0, "", call.name(), "");
            Functions.sleep(TICK_MILLIS);
        }
    }

    /** @param onCluster whether leaves take time, and parents are counted. Neither changes the value. */
    static long deep(World world, boolean onCluster, long id) {
        return deep(world, onCluster, DEPTH, id);
    }

    /** Every other level shares a child with its neighbour. A tree has about 13,000 distinct calls, half of them leaves. */
    @Knot(acceptFirstAnswer = true)
    static long deep(World world, boolean onCluster, int depth, long id) {
        if (depth == 0) {
            if (onCluster) {
                Functions.sleep(LEAF_MILLIS);
            }
            return new SplittableRandom(world.salt() ^ id).nextLong();
        }
        int waiting = Integer.highestOneBit(WAITING.incrementAndGet());
        try {
            if (onCluster && RECORDED.getAndAccumulate(waiting, Math::max) < waiting) {
                world.recorder().note(PARKED, waiting + " " + Processes.workerName());
            }
            return Knotwork.map(range(2 * id, 2 + depth % 2), child -> deep(world, onCluster, depth - 1, child))
                    .stream()
                    .reduce(0L, (sum, value) -> 31 * sum + Long.rotateLeft(value, depth));
        } finally {
            WAITING.decrementAndGet();
        }
    }

    private static List<Long> range(long from, int count) {
        return LongStream.range(from, from + count).boxed().toList();
    }
}
