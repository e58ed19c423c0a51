package dev.knotwork.bench;

import static dev.knotwork.bench.Work.upTo;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Benchmarks that need many workers. Their calls sleep, so the workers need no cores of their own, and tell the time,
 * so their clocks must agree.
 */
final class Fleet {
    private static final int LEAF_MILLIS = 250;
    private static final int LEAVES_FOR_A_SLOT = 32;
    private static final int FAN_OUT = 200;
    private static final int HOT_REQUESTS = 20_000;
    private static final int HOT_MILLIS = 5000;

    private Fleet() {}

    static Map<String, Supplier<String>> benchmarks(int slots) {
        return Map.of("fill", () -> fill(slots), "hot-key", Fleet::hotKey);
    }

    /** How long one top-level call takes to have 95% of the slots in its leaves at once. */
    private static String fill(int slots) {
        long seed = ThreadLocalRandom.current().nextLong();
        int groups = Math.ceilDiv(slots * LEAVES_FOR_A_SLOT, FAN_OUT);
        try (Cluster cluster = Cluster.connect(Replies.addresses())) {
            long start = System.currentTimeMillis();
            long[] began = cluster.call(() -> root(seed, groups));
            double seconds = (System.currentTimeMillis() - start) / 1e3;
            Arrays.sort(began);
            int most = slots * 95 / 100;
            double filled = IntStream.range(most - 1, began.length)
                    .filter(last -> began[last] - began[last - most + 1] < LEAF_MILLIS)
                    .mapToDouble(last -> (began[last] - start) / 1e3)
                    .findFirst()
                    .orElse(-1);
            return String.format(
                    Locale.ROOT,
                    "\"first_leaf_seconds\":%.2f,\"fill_seconds\":%.2f,\"wall_seconds\":%.2f,\"bound_seconds\":%.2f",
                    (began[0] - start) / 1e3,
                    filled,
                    seconds,
                    began.length * LEAF_MILLIS / 1e3 / slots);
        }
    }

    @Knot
    static long[] root(long seed, int groups) {
        return Knotwork.map(upTo(groups), group -> group(Work.hash(seed, group))).stream()
                .flatMap(List::stream)
                .mapToLong(began -> began)
                .toArray();
    }

    @Knot
    static List<Long> group(long seed) {
        return Knotwork.map(upTo(FAN_OUT), leaf -> sleep(Work.hash(seed, leaf), LEAF_MILLIS));
    }

    /** Returns when it began, so a second execution would show. */
    @Knot
    static long sleep(long seed, int millis) {
        long began = Clock.millis();
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
        return began;
    }

    /** Many calls that all need one. A share is a server's requests over the mean of those that had any to serve. */
    private static String hotKey() {
        long seed = ThreadLocalRandom.current().nextLong();
        long[] hubs = Replies.column("hubs", "requests", "status");
        long[] shards = Replies.column("shards", "requests", "status");
        try (Cluster cluster = Cluster.connect(Replies.addresses())) {
            Set<Long> values = Set.copyOf(cluster.map(upTo(HOT_REQUESTS), caller -> caller(seed, caller)));
            long executions = LongStream.of(Replies.column("workers", "executions", "run", cluster.runId()))
                    .sum();
            long[] served = Replies.column("hubs", "workers", "status");
            return String.format(
                    Locale.ROOT,
                    "\"values\":%d,\"hot_executions\":%d,\"largest_hub_share\":%.2f,\"largest_shard_share\":%.2f",
                    values.size(),
                    executions - HOT_REQUESTS,
                    largestShare(
                            hubs,
                            "hubs",
                            LongStream.of(served).filter(workers -> workers > 0).count()),
                    largestShare(shards, "shards", shards.length));
        }
    }

    @Knot
    static long caller(long seed, int number) {
        return sleep(seed, HOT_MILLIS);
    }

    private static double largestShare(long[] before, String list, long servers) {
        long[] after = Replies.column(list, "requests", "status");
        var requests = IntStream.range(0, after.length)
                .mapToLong(i -> after[i] - before[i])
                .summaryStatistics();
        return (double) requests.getMax() * servers / requests.getSum();
    }
}
