package dev.knotwork.bench;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Run with the client's jars on the class path, and perhaps a number of calls, this times each way for a client to make top-level
 * calls that do no work. The first pass saves their results, and the others fetch them. Every sum is checked.
 */
public final class TopLevel {
    private TopLevel() {}

    @Knot
    static long triple(long seed, int index) {
        return 3L * index;
    }

    public static void main(String[] args) {
        int calls = args.length > 0 ? Integer.parseInt(args[0]) : 2_000_000;
        long seed = ThreadLocalRandom.current().nextLong();
        List<Integer> items = IntStream.range(0, calls).boxed().toList();
        Cluster.ItemWork<Integer, Long, RuntimeException> work = index -> triple(seed, index);
        try (Cluster cluster = Cluster.connect()) {
            time("new range", calls, sum -> cluster.mapRange(0, calls, work).forEach(sum::accept));
            time("list", calls, sum -> cluster.map(items, work).forEach(sum::accept));
            time("list to a consumer", calls, sum -> cluster.map(items, work, (_, value) -> sum.accept(value)));
            time("range", calls, sum -> cluster.mapRange(0, calls, work).forEach(sum::accept));
            time(
                    "range to a consumer",
                    calls,
                    sum -> cluster.mapRange(0, calls, work, (_, value) -> sum.accept(value)));
        }
    }

    private static void time(String way, int calls, Consumer<LongConsumer> map) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long[] sum = {0};
        long cpu = threads.getCurrentThreadCpuTime();
        long began = System.nanoTime();
        map.accept(value -> sum[0] += value);
        long nanos = System.nanoTime() - began;
        if (sum[0] != 3L * calls * (calls - 1) / 2) {
            throw new IllegalStateException("The sum is wrong for " + way);
        }
        System.out.printf(
                Locale.ROOT,
                "{\"way\":\"%s\",\"calls_per_second\":%.0f,\"thread_ns_per_call\":%d}%n",
                way,
                calls * 1e9 / nanos,
                (threads.getCurrentThreadCpuTime() - cpu) / calls);
    }
}
