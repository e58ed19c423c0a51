package dev.knotwork.faults.workload;

import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Pure calls in plain loops and long ranges. It needs no other class, so that it can be submitted alone. */
public final class Loops {
    public static final int RANGE = 20_000;
    private static final int TURNS = 24;

    private Loops() {}

    public static void main(String[] arguments) {
        System.out.println(outer(Long.parseLong(arguments[0])));
    }

    /** Neighbouring seeds share half of their calls. */
    static long outer(long seed) {
        long sum = 0;
        for (int i = 0; i < TURNS; i++) {
            sum = 31 * sum + inner(seed * (TURNS / 2) + i);
        }
        return sum;
    }

    @Knot
    static long inner(long seed) {
        long sum = 0;
        for (int i = 0; i < TURNS; i++) {
            sum = 31 * sum + item(seed, i);
        }
        return sum;
    }

    static List<Long> range(long seed) {
        return Knotwork.map(IntStream.range(0, RANGE).boxed().toList(), index -> item(seed, index));
    }

    @Knot
    public static long item(long seed, int index) {
        return new SplittableRandom(seed * RANGE + index).nextLong();
    }
}
