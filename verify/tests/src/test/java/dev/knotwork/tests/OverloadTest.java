package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.BusyException;
import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** Ten times the load that a cluster can carry. */
class OverloadTest {
    private static final int SLOTS = 4;
    private static final int PARTS = 4;
    private static final long PART_NANOS = 5_000_000;
    private static final int CAPACITY_PER_SECOND = (int) (SLOTS * 1_000_000_000L / (PARTS * PART_NANOS));

    static final class Functions {
        @Knot
        static long whole(long number) {
            return Knotwork.map(List.of(0, 1, 2, 3), part -> part(number, part)).stream()
                    .mapToLong(value -> value)
                    .sum();
        }

        /** It sleeps in its slot, so that capacity does not depend on the machine. */
        @Knot
        static long part(long number, int part) {
            LockSupport.parkNanos(PART_NANOS);
            return number + part;
        }
    }

    @Test
    void newCallsAreRefusedAndEveryAcceptedOneFinishes() throws Exception {
        try (TestCluster cluster = TestCluster.start(
                        "--coordinators", "1", "--workers", "2", "--slots", "" + SLOTS / 2, "--worker-heap", "256m");
                Cluster client = Cluster.connect(
                        cluster.local().address(), cluster.local().credentials().path())) {
            assertThat(client.call(() -> Functions.whole(-1))).isEqualTo(2);
            Map<Long, CompletableFuture<Long>> accepted = new ConcurrentHashMap<>();
            Queue<Long> refusalNanos = new ConcurrentLinkedQueue<>();
            // Not a constant: workers initialize this class too, and do not have the property.
            long offered = 10L * CAPACITY_PER_SECOND * (Boolean.getBoolean("knotwork.full") ? 60 : 8);
            long began = System.nanoTime();
            try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
                for (long i = 0; i < offered; i++) {
                    long number = i;
                    long due = began + i * 100_000_000L / CAPACITY_PER_SECOND;
                    LockSupport.parkNanos(due - System.nanoTime());
                    callers.execute(() -> {
                        long sentAt = System.nanoTime();
                        try {
                            accepted.put(number, client.submit(() -> Functions.whole(number)));
                        } catch (BusyException _) {
                            refusalNanos.add(System.nanoTime() - sentAt);
                        }
                    });
                }
            }
            long answered = client.answered();
            double seconds = (System.nanoTime() - began) / 1e9;

            assertThat(accepted.size() + refusalNanos.size()).isEqualTo(offered);
            assertThat(refusalNanos).isNotEmpty();
            accepted.forEach((number, result) ->
                    assertThat(result).succeedsWithin(Command.LIMIT).isEqualTo(PARTS * number + 6));
            assertThat(cluster.local().nodes()).allMatch(node -> node.process().isPresent());
            List<Long> sorted = refusalNanos.stream().sorted().toList();
            System.out.printf(
                    "%d accepted, %d left at the end, %.0f of at most %d a second; refused in %.1f ms, 99%% in %.1f ms%n",
                    accepted.size(),
                    accepted.size() - answered,
                    answered / seconds,
                    CAPACITY_PER_SECOND,
                    sorted.get(sorted.size() / 2) / 1e6,
                    sorted.get(sorted.size() * 99 / 100) / 1e6);
        }
    }
}
