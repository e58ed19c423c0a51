package dev.knotwork.sim.program;

import static dev.knotwork.sim.net.Clock.MILLIS;

import dev.knotwork.sim.program.Script.Call;
import dev.knotwork.sim.program.Script.Each;
import dev.knotwork.sim.program.Script.Work;
import java.util.List;
import java.util.stream.LongStream;

/** Programs of a regular shape. Call 0 is the root of each. */
public final class Programs {
    private Programs() {}

    public static List<Long> range(long from, long count) {
        return LongStream.range(from, from + count).boxed().toList();
    }

    /** A tree in which no call is shared, and only the leaves compute. */
    public static Program tree(int fanOut, int depth, long leafNanos) {
        long firstLeaf = (Math.powExact((long) fanOut, depth) - 1) / (fanOut - 1);
        return id -> Script.of(id >= firstLeaf ? new Work(leafNanos) : new Each(range(id * fanOut + 1, fanOut), true));
    }

    public static Program chain(int length, long nanos) {
        return id -> id >= length ? Script.of(new Work(nanos)) : Script.of(new Call(id + 1, false), new Work(nanos));
    }

    /** Each cell asks for three neighbours, as in an edit distance. */
    public static Program grid(int side, long nanos) {
        return id -> id % side == side - 1 || id / side == side - 1
                ? Script.of(new Work(nanos))
                : Script.of(new Each(List.of(id + 1, id + side, id + side + 1), true), new Work(nanos));
    }

    /** Every call of the ring needs the next. */
    public static Program ring(int length) {
        return id -> Script.of(new Work(MILLIS), new Call((id + 1) % length, false));
    }

    /** The root maps over many distinct callers of one slow call, whose number is the next after theirs. */
    public static Program crowd(int callers, long slowNanos) {
        return id -> id == 0
                ? Script.of(new Each(range(1, callers), true))
                : id <= callers
                        ? Script.of(new Work(MILLIS), new Call(callers + 1L, false))
                        : Script.of(new Work(slowNanos));
    }
}
