package dev.knotwork.bench;

import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times plain calls against the same work written with {@code map} or {@code fork}. The two take turns, on new seeds,
 * and each figure is the ratio of their median times. Every answer is checked.
 */
final class PlainCalls {
    private static final int ROUNDS = 5;
    private static final int MICROS = 1000;

    /** In {@code plain-full}, each root makes this many calls of this length. */
    private static final int CALLS_PER_ROOT = 10;

    private static final int SHORT_MICROS = 200;

    private PlainCalls() {}

    /** {@code plain-calls} has one root, so only running ahead can fill the cores. The roots of {@code plain-full} fill them. */
    static Map<String, Supplier<String>> benchmarks(int cores) {
        return Map.of("plain-calls", () -> oneRoot(cores), "plain-full", () -> manyRoots(cores));
    }

    private static String oneRoot(int cores) {
        int items = 400 * cores;
        int last = (int) Math.sqrt(80.0 * cores);
        LongUnaryOperator total = seed -> Recursions.total(seed, items);
        LongUnaryOperator map = seed -> mapped(seed, items, MICROS);
        return String.join(
                ",",
                compare("loop", total, seed -> Recursions.looped(seed, items, MICROS), map),
                compare("stream", total, seed -> streamed(seed, items), map),
                compare("mixed", total, seed -> mixed(seed, items), map),
                compare(
                        "grid",
                        seed -> corner(seed, last),
                        seed -> grid(seed, last, last),
                        seed -> forked(seed, last, last)));
    }

    private static String manyRoots(int cores) {
        List<Integer> roots = Work.upTo(800 * cores);
        return compare(
                "full",
                seed -> roots.stream()
                        .mapToLong(root -> Recursions.total(seed + root, CALLS_PER_ROOT))
                        .sum(),
                seed -> sum(Knotwork.map(roots, root -> Recursions.looped(seed + root, CALLS_PER_ROOT, SHORT_MICROS))),
                seed -> sum(Knotwork.map(roots, root -> mapped(seed + root, CALLS_PER_ROOT, SHORT_MICROS))));
    }

    private static String compare(
            String name, LongUnaryOperator expected, LongUnaryOperator plain, LongUnaryOperator explicit) {
        double[] plainSeconds = new double[ROUNDS];
        double[] explicitSeconds = new double[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            plainSeconds[round] = time(plain, expected);
            explicitSeconds[round] = time(explicit, expected);
        }
        Arrays.sort(plainSeconds);
        Arrays.sort(explicitSeconds);
        return String.format(
                Locale.ROOT,
                "\"%s\":{\"ratio\":%.3f,\"plain_seconds\":%s,\"explicit_seconds\":%s}",
                name,
                plainSeconds[ROUNDS / 2] / explicitSeconds[ROUNDS / 2],
                list(plainSeconds),
                list(explicitSeconds));
    }

    private static String list(double[] seconds) {
        return Arrays.stream(seconds)
                .mapToObj(each -> String.format(Locale.ROOT, "%.3f", each))
                .collect(Collectors.joining(",", "[", "]"));
    }

    private static double time(LongUnaryOperator program, LongUnaryOperator expected) {
        long seed = ThreadLocalRandom.current().nextLong();
        long start = System.nanoTime();
        long answer = program.applyAsLong(seed);
        double seconds = (System.nanoTime() - start) / 1e9;
        if (answer != expected.applyAsLong(seed)) {
            throw new IllegalStateException("The answer for seed " + seed + " is wrong.");
        }
        return seconds;
    }

    @Knot
    static long mapped(long seed, int items, int micros) {
        return sum(Knotwork.map(Work.upTo(items), index -> Recursions.item(seed, index, micros)));
    }

    @Knot
    static long streamed(long seed, int items) {
        return IntStream.range(0, items)
                .mapToLong(index -> Recursions.item(seed, index, MICROS))
                .sum();
    }

    /** Each step forks one call, and makes the next plainly. */
    @Knot
    static long mixed(long seed, int items) {
        long total = 0;
        for (int i = 0; i < items; i += 2) {
            int index = i;
            Fork<Long> even = Knotwork.fork(() -> Recursions.item(seed, index, MICROS));
            total += Recursions.item(seed, index + 1, MICROS) + even.join();
        }
        return total;
    }

    @Knot
    static long grid(long seed, int row, int column) {
        return row < 0 || column < 0
                ? seed
                : Work.hash(grid(seed, row, column - 1), grid(seed, row - 1, column)) + Work.spend(row, MICROS);
    }

    @Knot
    static long forked(long seed, int row, int column) {
        if (row < 0 || column < 0) {
            return seed;
        }
        Fork<Long> above = Knotwork.fork(() -> forked(seed, row - 1, column));
        return Work.hash(forked(seed, row, column - 1), above.join()) + Work.spend(row, MICROS);
    }

    private static long corner(long seed, int last) {
        long[] cells = new long[last + 2];
        Arrays.fill(cells, seed);
        for (int row = 0; row <= last; row++) {
            for (int column = 1; column < cells.length; column++) {
                cells[column] = Work.hash(cells[column - 1], cells[column]);
            }
        }
        return cells[last + 1];
    }

    private static long sum(List<Long> values) {
        return values.stream().mapToLong(value -> value).sum();
    }
}
