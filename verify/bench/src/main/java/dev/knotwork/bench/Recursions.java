package dev.knotwork.bench;

import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.List;
import java.util.stream.IntStream;

/** Programs in which a thread waits for every call. Each adds up the same items under one top-level call. */
final class Recursions {
    private Recursions() {}

    /** Forks one part and calls the other, split as Fibonacci's recursion is. */
    static Trial forkJoin(long seed, int items, int micros) {
        return new Trial(
                () -> sum(seed, 0, items, micros), total(seed, items), 3L * items - 1, (long) items * micros, micros);
    }

    @Knot
    static long sum(long seed, int from, int to, int micros) {
        if (to - from == 1) {
            return item(seed, from, micros);
        }
        int split = from + (int) ((to - from) * 0.618);
        Fork<Long> larger = Knotwork.fork(() -> sum(seed, from, split, micros));
        return sum(seed, split, to, micros) + larger.join();
    }

    /** One {@code map} whose lambda goes on after its call. */
    static Trial lambdas(long seed, int items, int micros) {
        return new Trial(
                () -> doubled(seed, items, micros), 2 * total(seed, items), items + 1L, (long) items * micros, micros);
    }

    @Knot
    static long doubled(long seed, int items, int micros) {
        List<Long> values = Knotwork.map(IntStream.range(0, items).boxed().toList(), i -> item(seed, i, micros) * 2);
        return values.stream().mapToLong(value -> value).sum();
    }

    /** A function's loop of plain calls, which only running ahead makes parallel. */
    static Trial plainLoop(long seed, int items, int micros) {
        return new Trial(
                () -> looped(seed, items, micros), total(seed, items), items + 1L, (long) items * micros, micros);
    }

    @Knot
    static long looped(long seed, int items, int micros) {
        long total = 0;
        for (int i = 0; i < items; i++) {
            total += item(seed, i, micros);
        }
        return total;
    }

    /** The same split as {@link #forkJoin}, with two plain calls. */
    static Trial plainTree(long seed, int items, int micros) {
        return new Trial(
                () -> split(seed, 0, items, micros), total(seed, items), 3L * items - 1, (long) items * micros, micros);
    }

    @Knot
    static long split(long seed, int from, int to, int micros) {
        if (to - from == 1) {
            return item(seed, from, micros);
        }
        int split = from + (int) ((to - from) * 0.618);
        return split(seed, split, to, micros) + split(seed, from, split, micros);
    }

    @Knot
    static long item(long seed, int index, int micros) {
        return Work.hash(seed, index) + Work.spend(index, micros);
    }

    static long total(long seed, int items) {
        return IntStream.range(0, items).mapToLong(i -> Work.hash(seed, i)).sum();
    }
}
