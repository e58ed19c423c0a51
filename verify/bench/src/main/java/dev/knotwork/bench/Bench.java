package dev.knotwork.bench;

import dev.knotwork.Cluster;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * {@code knotwork run knotwork-bench.jar CORES [SHAPE...]} runs each shape on a new seed, checks its answer, and prints
 * a JSON line. A shape's bound is the greater of its longest chain and its work over the cores. Sizes grow with CORES,
 * so that each bound is about ten seconds. The benchmarks of {@link WorkingDay}, {@link Fleet} and {@link PlainCalls} run only
 * when they are named.
 */
public final class Bench {
    private Bench() {}

    private static Map<String, LongFunction<Trial>> shapes(int cores, Cluster cluster) {
        Map<String, LongFunction<Trial>> shapes = new LinkedHashMap<>();
        shapes.put("warm-up", seed -> Graphs.direct(new Graph.Lopsided(seed, 20_000 * cores, 100)));
        shapes.put("mixed", seed -> Graphs.direct(new Graph.Mixed(seed, 4500 * cores)));
        shapes.put("tree", seed -> Graphs.direct(new Graph.Lopsided(seed, 10_000 * cores, 1000)));
        shapes.put("big-tree", seed -> Graphs.direct(new Graph.Lopsided(seed, 36_000 * cores, 300)));
        shapes.put("skewed", seed -> Graphs.inRows(new Graph.Skewed(seed, 1_000_000, 7 * cores), 1000));
        shapes.put("grid", seed -> Graphs.direct(new Graph.Grid(seed, (int) Math.sqrt(1000.0 * cores), 10_000)));
        shapes.put("chain", seed -> Graphs.direct(new Graph.Chain(seed, 2000, 5000)));
        shapes.put("hop", seed -> Graphs.direct(new Graph.Chain(seed, 5000, 0)));
        shapes.put("fork-join", seed -> Recursions.forkJoin(seed, 10_000 * cores, 1000));
        shapes.put("plain-tree", seed -> Recursions.plainTree(seed, 10_000 * cores, 1000));
        shapes.put("plain-loop", seed -> Recursions.plainLoop(seed, 10_000 * cores, 1000));
        shapes.put("lambdas", seed -> Recursions.lambdas(seed, 10_000 * cores, 1000));
        shapes.put("hot", seed -> LargeValues.hotResults(seed, 20 * cores, 5000));
        shapes.put("hot-many", seed -> LargeValues.manyHotResults(seed, 40 * cores, 5000));
        shapes.put("vectors", seed -> LargeValues.vectors(seed, 50 * cores, 2000));
        shapes.put("ref", seed -> LargeValues.sharedRef(seed, 100 * cores, 1000));
        shapes.put("knapsack", seed -> Textbook.knapsack(seed, 120 * cores, 1000));
        shapes.put("merge-sort", seed -> Textbook.mergeSort(seed, 500 * cores, 20_000));
        shapes.put("calibration", seed -> Textbook.calibration(seed, 100, 20 * cores, 5000));
        shapes.put("projection", seed -> Textbook.projection(seed, 500 * cores, 1000));
        int millionMicros = 10 * cores;
        shapes.put("million-map", seed -> Graphs.direct(new Graph.Flat(seed, 1_000_000, millionMicros, true)));
        shapes.put("million-run", seed -> Graphs.direct(new Graph.Flat(seed, 1_000_000, millionMicros, false)));
        shapes.put(
                "million-client",
                seed -> Graphs.through(cluster, new Graph.Flat(seed, 1_000_000, millionMicros, false)));
        shapes.put("repeat", seed -> repeated(Graphs.direct(new Graph.Flat(seed, 1_000_000, 0, false))));
        shapes.put("big-grid", seed -> Graphs.direct(new Graph.Grid(seed, 1000, 0)));
        return shapes;
    }

    private static Trial repeated(Trial trial) {
        var _ = trial.program().getAsLong();
        return trial;
    }

    public static void main(String[] args) {
        int cores = Integer.parseInt(args[0]);
        double secondsPerMicro = Work.secondsPerMicro();
        boolean allCorrect = true;
        try (Cluster cluster = Cluster.connect(Replies.addresses())) {
            Map<String, LongFunction<Trial>> shapes = shapes(cores, cluster);
            Map<String, Supplier<String>> named = new TreeMap<>(WorkingDay.benchmarks(cores));
            named.putAll(Fleet.benchmarks(cores));
            named.putAll(PlainCalls.benchmarks(cores));
            for (String name : args.length > 1 ? List.of(args).subList(1, args.length) : shapes.keySet()) {
                if (named.containsKey(name)) {
                    System.out.println(
                            "{\"shape\":\"" + name + "\"," + named.get(name).get() + "}");
                    continue;
                }
                LongFunction<Trial> shape = Objects.requireNonNull(
                        shapes.get(name), () -> "Pick from " + shapes.keySet() + " and " + named.keySet());
                allCorrect &= time(name, shape.apply(ThreadLocalRandom.current().nextLong()), cores, secondsPerMicro);
            }
        }
        System.exit(allCorrect ? 0 : 1);
    }

    private static boolean time(String name, Trial trial, int cores, double secondsPerMicro) {
        long start = System.nanoTime();
        boolean correct = trial.program().getAsLong() == trial.expected();
        double seconds = (System.nanoTime() - start) / 1e9;
        double bound = secondsPerMicro * Math.max((double) trial.chainMicros(), (double) trial.workMicros() / cores);
        System.out.printf(
                Locale.ROOT,
                "{\"shape\":\"%s\",\"correct\":%b,\"calls\":%d,\"wall_seconds\":%.2f,\"bound_seconds\":%.2f,"
                        + "\"share_of_bound\":%.3f,\"micros_per_call\":%.1f}%n",
                name,
                correct,
                trial.calls(),
                seconds,
                bound,
                bound / seconds,
                seconds * 1e6 / trial.calls());
        return correct;
    }
}
