package dev.knotwork.bench;

import static dev.knotwork.bench.Work.below;
import static dev.knotwork.bench.Work.hash;
import static dev.knotwork.bench.Work.upTo;

import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Programs whose calls return or read large values. Each has groups of 100 calls under top-level calls. */
final class LargeValues {
    private static final int GROUP = 100;
    private static final int TABLES = 24;
    private static final int TABLE_MICROS = 50_000;
    private static final int SURFACES = 2000;
    private static final int SURFACES_EACH = 3;
    private static final int SURFACE_MICROS = 5000;
    private static final int VECTOR_POINTS = 2000;
    private static final int MARKET_POINTS = 50 * 1024 * 1024 / Double.BYTES;

    private LargeValues() {}

    /** Every call reads one of a few results of 100 KB to 5 MB. */
    static Trial hotResults(long seed, int groups, int micros) {
        IntToLongFunction expected = item -> {
            int table = tableOf(seed, item);
            return (long) point(seed + table, below(hash(seed, ~item), tablePoints(table)));
        };
        return new Trial(
                () -> sum(Knotwork.map(upTo(groups), group -> readers(seed, group, micros))),
                total(groups, expected),
                (long) groups * (GROUP + 1) + TABLES,
                (long) groups * GROUP * micros + (long) TABLES * TABLE_MICROS,
                TABLE_MICROS + micros);
    }

    @Knot
    static long readers(long seed, int group, int micros) {
        return sum(Knotwork.map(upTo(GROUP), i -> reader(seed, group * GROUP + i, micros)));
    }

    @Knot
    static long reader(long seed, int item, int micros) {
        double[] table = table(seed, tableOf(seed, item));
        return (long) table[below(hash(seed, ~item), table.length)] + Work.spend(item, micros);
    }

    @Knot
    static double[] table(long seed, int table) {
        return points(seed + table + Work.spend(table, TABLE_MICROS), tablePoints(table));
    }

    private static int tableOf(long seed, int item) {
        return below(hash(seed, item), TABLES);
    }

    private static int tablePoints(int table) {
        return (int) (12_500 * Math.pow(50, table / (TABLES - 1.0)));
    }

    /** Every call reads three of 2,000 results of 100 KB to 5 MB, so every worker needs most of the same 800 MB. */
    static Trial manyHotResults(long seed, int groups, int micros) {
        IntToLongFunction expected = item -> IntStream.range(0, SURFACES_EACH)
                .map(turn -> below(hash(seed + turn, item), SURFACES))
                .mapToLong(surface -> (long) point(seed + surface, below(hash(seed, ~item), surfacePoints(surface))))
                .sum();
        return new Trial(
                () -> sum(Knotwork.map(upTo(groups), group -> pricers(seed, group, micros))),
                total(groups, expected),
                (long) groups * (GROUP + 1) + SURFACES,
                (long) groups * GROUP * micros + (long) SURFACES * SURFACE_MICROS,
                (long) SURFACES_EACH * SURFACE_MICROS + micros);
    }

    @Knot
    static long pricers(long seed, int group, int micros) {
        return sum(Knotwork.map(upTo(GROUP), i -> pricer(seed, group * GROUP + i, micros)));
    }

    @Knot
    static long pricer(long seed, int item, int micros) {
        long total = 0;
        for (int turn = 0; turn < SURFACES_EACH; turn++) {
            double[] surface = surface(seed, below(hash(seed + turn, item), SURFACES));
            total += (long) surface[below(hash(seed, ~item), surface.length)];
        }
        return total + Work.spend(item, micros);
    }

    @Knot
    static double[] surface(long seed, int surface) {
        return points(seed + surface + Work.spend(surface, SURFACE_MICROS), surfacePoints(surface));
    }

    /** Most are small, but each doubling of size holds the same share of the bytes. */
    private static int surfacePoints(int surface) {
        return (int) (12_500 / (1 - 0.98 * surface / (SURFACES - 1)));
    }

    /** Every call returns 2,000 doubles, which its parent adds up point by point. */
    static Trial vectors(long seed, int groups, int micros) {
        return new Trial(
                () -> sum(Knotwork.map(upTo(groups), group ->
                        (long) Arrays.stream(vectorSum(seed, group, micros)).sum())),
                total(groups, item ->
                        (long) Arrays.stream(points(seed + item, VECTOR_POINTS)).sum()),
                (long) groups * (GROUP + 1),
                (long) groups * GROUP * micros,
                micros);
    }

    @Knot
    static double[] vectorSum(long seed, int group, int micros) {
        double[] sum = new double[VECTOR_POINTS];
        for (double[] vector : Knotwork.map(upTo(GROUP), i -> vector(seed, group * GROUP + i, micros))) {
            Arrays.setAll(sum, i -> sum[i] + vector[i]);
        }
        return sum;
    }

    @Knot
    static double[] vector(long seed, int item, int micros) {
        return points(seed + item + Work.spend(item, micros), VECTOR_POINTS);
    }

    /** Every call reads one {@code Ref} of 50 MB, whose upload is part of the time. */
    static Trial sharedRef(long seed, int groups, int micros) {
        Ref<double[]> market = Ref.of(points(seed, MARKET_POINTS));
        return new Trial(
                () -> sum(Knotwork.map(upTo(groups), group -> quotes(market, group, micros))),
                total(groups, item -> (long) point(seed, below(hash(0, item), MARKET_POINTS))),
                (long) groups * (GROUP + 1),
                (long) groups * GROUP * micros,
                micros);
    }

    @Knot
    static long quotes(Ref<double[]> market, int group, int micros) {
        return sum(Knotwork.map(upTo(GROUP), i -> quote(market, group * GROUP + i, micros)));
    }

    @Knot
    static long quote(Ref<double[]> market, int item, int micros) {
        return (long) market.get()[below(hash(0, item), MARKET_POINTS)] + Work.spend(item, micros);
    }

    private static double[] points(long seed, int count) {
        double[] points = new double[count];
        Arrays.setAll(points, i -> point(seed, i));
        return points;
    }

    /** A whole number, so that sums are exact in any order. */
    private static double point(long seed, int index) {
        return (double) (((seed * 1_000_003 + index) * 0x9E3779B97F4A7C15L) >>> 44);
    }

    private static long total(int groups, IntToLongFunction item) {
        return IntStream.range(0, groups * GROUP).mapToLong(item).sum();
    }

    private static long sum(List<Long> values) {
        return values.stream().mapToLong(value -> value).sum();
    }
}
