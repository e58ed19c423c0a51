package dev.knotwork.bench;

import static dev.knotwork.bench.Work.below;
import static dev.knotwork.bench.Work.hash;
import static dev.knotwork.bench.Work.upTo;

import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Well-known algorithms, written as they first come to mind. */
final class Textbook {
    private static final int ITEMS = 100;
    private static final int SORTED_AT_ONCE = 500;
    private static final int WEIGHTS = 100;
    private static final int YEARS = 20;

    private Textbook() {}

    /** Dynamic programming from the top down, in layers of shared calls. */
    static Trial knapsack(long seed, int capacity, int micros) {
        long[] best = new long[capacity + 1];
        for (int item = 0; item < ITEMS; item++) {
            int weight = weight(seed, item, capacity);
            for (int room = capacity; room >= weight; room--) {
                best[room] = Math.max(best[room], best[room - weight] + worth(seed, item));
            }
        }
        long calls = 0;
        Set<Integer> rooms = new HashSet<>(Set.of(capacity));
        for (int item = ITEMS - 1; item >= 0; item--) {
            calls += rooms.size();
            int weight = weight(seed, item, capacity);
            rooms.addAll(rooms.stream()
                    .filter(room -> room >= weight)
                    .map(room -> room - weight)
                    .toList());
        }
        Sack sack = new Sack(seed, capacity, micros);
        return new Trial(
                () -> pack(sack, ITEMS - 1, capacity), best[capacity], calls, calls * micros, (long) ITEMS * micros);
    }

    record Sack(long seed, int capacity, int micros) {}

    @Knot
    static long pack(Sack sack, int item, int room) {
        int weight = weight(sack.seed(), item, sack.capacity());
        long best;
        if (item == 0) {
            best = weight > room ? 0 : worth(sack.seed(), item);
        } else if (weight > room) {
            best = pack(sack, item - 1, room);
        } else {
            Fork<Long> without = Knotwork.fork(() -> pack(sack, item - 1, room));
            best = Math.max(pack(sack, item - 1, room - weight) + worth(sack.seed(), item), without.join());
        }
        return best + Work.spend(room, sack.micros());
    }

    private static int weight(long seed, int item, int capacity) {
        return 1 + below(hash(seed, item), capacity / 8);
    }

    private static int worth(long seed, int item) {
        return below(hash(seed, ~item), 1000);
    }

    /** Divide and conquer, with arrays for arguments and results. */
    static Trial mergeSort(long seed, int leaves, int micros) {
        int[] numbers = IntStream.range(0, leaves * SORTED_AT_ONCE)
                .map(i -> (int) hash(seed, i))
                .toArray();
        int[] sorted = Arrays.stream(numbers).sorted().toArray();
        return new Trial(
                () -> Arrays.hashCode(sort(numbers, micros)),
                Arrays.hashCode(sorted),
                2L * leaves - 1,
                (long) leaves * micros,
                micros);
    }

    @Knot
    static int[] sort(int[] numbers, int micros) {
        int leaves = numbers.length / SORTED_AT_ONCE;
        if (leaves == 1) {
            return Arrays.stream(numbers)
                    .skip(Work.spend(numbers[0], micros))
                    .sorted()
                    .toArray();
        }
        int middle = leaves / 2 * SORTED_AT_ONCE;
        List<int[]> halves = Knotwork.map(
                List.of(Arrays.copyOf(numbers, middle), Arrays.copyOfRange(numbers, middle, numbers.length)),
                half -> sort(half, micros));
        int[] left = halves.getFirst();
        int[] right = halves.getLast();
        int[] merged = new int[numbers.length];
        for (int i = 0, j = 0; i + j < merged.length; ) {
            merged[i + j] = j == right.length || (i < left.length && left[i] <= right[j]) ? left[i++] : right[j++];
        }
        return merged;
    }

    /** Monte Carlo in rounds: each is a short {@code map} over paths, and needs the vector that the last one made. */
    static Trial calibration(long seed, int rounds, int paths, int micros) {
        long[] weights = new long[WEIGHTS];
        for (int round = 0; round < rounds; round++) {
            long[] before = weights;
            weights = add(IntStream.range(0, paths)
                    .mapToObj(path -> draw(seed, before, path))
                    .toList());
        }
        return new Trial(
                () -> Arrays.hashCode(calibrate(seed, rounds, paths, micros)),
                Arrays.hashCode(weights),
                1 + (long) rounds * paths,
                (long) rounds * paths * micros,
                (long) rounds * micros);
    }

    @Knot
    static long[] calibrate(long seed, int rounds, int paths, int micros) {
        long[] weights = new long[WEIGHTS];
        for (int round = 0; round < rounds; round++) {
            long[] before = weights;
            weights = add(Knotwork.map(upTo(paths), path -> simulate(seed, before, path, micros)));
        }
        return weights;
    }

    @Knot
    static long[] simulate(long seed, long[] weights, int path, int micros) {
        return draw(seed + Work.spend(path, micros), weights, path);
    }

    private static long[] draw(long seed, long[] weights, int path) {
        return Arrays.stream(weights).map(weight -> hash(seed + weight, path)).toArray();
    }

    private static long[] add(List<long[]> vectors) {
        long[] sum = new long[WEIGHTS];
        vectors.forEach(vector -> Arrays.setAll(sum, i -> sum[i] + vector[i] + i));
        return sum;
    }

    /** A {@code map} of policies, each of which makes its calls one after another in a plain loop. */
    static Trial projection(long seed, int policies, int micros) {
        long total = 0;
        for (int policy = 0; policy < policies; policy++) {
            long balance = hash(seed, policy);
            for (int year = 0; year < YEARS; year++) {
                balance = hash(balance, year);
            }
            total += balance;
        }
        return new Trial(
                () -> Knotwork.map(upTo(policies), policy -> project(seed, policy, micros)).stream()
                        .mapToLong(balance -> balance)
                        .sum(),
                total,
                policies * (YEARS + 1L),
                (long) policies * YEARS * micros,
                (long) YEARS * micros);
    }

    @Knot
    static long project(long seed, int policy, int micros) {
        long balance = hash(seed, policy);
        for (int year = 0; year < YEARS; year++) {
            balance = advance(balance, year, micros);
        }
        return balance;
    }

    @Knot
    static long advance(long balance, int year, int micros) {
        return hash(balance, year) + Work.spend(balance, micros);
    }
}
