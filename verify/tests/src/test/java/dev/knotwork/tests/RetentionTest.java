package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Ref;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import probe.Probe;

/** The standing rule, on a cluster where one run is open all the time. */
@Tag("heavy")
class RetentionTest {
    private static final int UPLOADS = 10;

    static final class Functions {
        static long[] numbers(int seed) {
            return new SplittableRandom(seed).longs(100_000).toArray();
        }

        @Knot
        static Ref<List<Ref<long[]>>> table(int seed) {
            return Ref.of(List.of(Ref.of(numbers(seed))));
        }

        @Knot
        static int hash(Ref<List<Ref<long[]>>> table, int call) {
            return Arrays.hashCode(table.get().getFirst().get());
        }

        @Knot
        static int hashOfTable(int seed, int call) {
            return hash(table(seed), call);
        }

        /** It tells whether a worker has restarted. */
        @Knot
        static long incarnation(int call) {
            return Probe.pid();
        }
    }

    @Test
    void resultsAndContentExpireWhileARunGoesOnAndLeadersDie() throws Exception {
        try (TestCluster cluster =
                        TestCluster.start("--coordinators", "3", "--shards", "3", "--workers", "1", "--slots", "2");
                Cluster client = connect(cluster)) {
            assertThat(cluster.status().retentionSeconds()).isZero();
            Ref<List<Ref<long[]>>> unread = client.call(() -> Functions.table(-1));
            Ref<List<Ref<long[]>>> uploaded = Ref.of(List.of(Ref.of(Functions.numbers(-2))));
            client.call(() -> Functions.hash(uploaded, 0));
            long incarnation = client.call(() -> Functions.incarnation(0));
            long held = records(cluster);
            assertThat(cluster.knotwork("retain", "2s").await().output()).contains("kept for 2s");

            int call = work(client, 0);
            for (int death = 0; death < 2; death++) {
                cluster.kill(cluster.status().controlLeader());
                call = work(client, call);
                cluster.restart();
            }

            // What stays is what was held at the start: the code, and the client's two Refs.
            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(records(cluster)).isBetween(1L, held));
            assertThat(cluster.knotwork("status").await().output()).contains("Results are kept for 2s.");
            assertThat(client.call(() -> Functions.incarnation(1))).isEqualTo(incarnation);

            cluster.killAll();
            cluster.restart();
            assertThat(client.call(() -> Functions.hash(unread, 1))).isEqualTo(Arrays.hashCode(Functions.numbers(-1)));
            assertThat(client.call(() -> Functions.hash(uploaded, 1)))
                    .isEqualTo(Arrays.hashCode(Functions.numbers(-2)));
            assertThat(cluster.status().retentionSeconds()).isEqualTo(2);
            assertThat(cluster.knotwork("retain", "forever").await().output()).contains("forever");
            assertThat(cluster.status().retentionSeconds()).isZero();
        }
    }

    @Test
    void theContentOfAnOpenRunsLastCallExpiresOnceItsClientHasDroppedIt() throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2");
                Cluster client = connect(cluster)) {
            client.call(() -> Functions.incarnation(0));
            long held = records(cluster);
            uploadAndDrop(client);
            assertThat(records(cluster)).isGreaterThan(held + UPLOADS);

            cluster.knotwork("retain", "2s").await().output();

            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(records(cluster)).isBetween(1L, held));
        }
    }

    /** The collection moves the Refs among the old objects, where a process with little to do never looks again. */
    private static void uploadAndDrop(Cluster client) {
        Ref<List<Ref<long[]>>> uploaded = Ref.of(IntStream.range(0, UPLOADS)
                .mapToObj(seed -> Ref.of(Functions.numbers(seed)))
                .toList());
        try {
            client.call(() -> Functions.hash(uploaded, 0));
            System.gc();
        } finally {
            Reference.reachabilityFence(uploaded);
        }
    }

    @Test
    void aWorkerLetsGoOfTheCopiesOfAnOpenClientsProgramThatDropsHaveOutdated() throws Exception {
        UserProgram program = Snippets.program("""
                @Cache static final long COPY = Probe.randomLong();
                static final double[] TABLE = new double[8_000_000];
                @Knot static double path(int id) { return TABLE[id]; }
                @Knot static List<Long> place(int id) { path(id); return List.of(Probe.pid(), COPY); }

                public static void main(String[] args) {
                    Set<Long> processes = new HashSet<>();
                    Set<Long> copies = new HashSet<>();
                    try (Cluster cluster = Cluster.connect()) {
                        for (int i = 0; copies.size() < 8 && processes.size() < 2; i++) {
                            int id = i;
                            List<Long> place = cluster.call(() -> place(id));
                            processes.add(place.getFirst());
                            copies.add(place.getLast());
                            work(200);
                        }
                    }
                    System.out.print(processes.size());
                }
                """);
        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=1", "--slots=2", "--worker-heap=448m")) {
            Command client = Snippets.client(cluster, program);
            cluster.awaitStatus(status -> !status.runs().isEmpty());
            while (client.process().isAlive()) {
                cluster.knotwork("drop", "Main.path").await().output();
            }

            assertThat(client.await().output()).isEqualTo("1");
        }
    }

    /** Makes and reads the same 50 tables for 12 seconds, so that they expire and are stored again meanwhile. */
    private static int work(Cluster client, int firstCall) {
        int next = firstCall;
        for (long start = System.nanoTime(); System.nanoTime() - start < 12_000_000_000L; ) {
            int call = next++;
            int seed = call % 50;
            assertThat(client.call(() -> Functions.hashOfTable(seed, call)))
                    .isEqualTo(Arrays.hashCode(Functions.numbers(seed)));
        }
        return next;
    }

    private static long records(TestCluster cluster) throws IOException {
        return cluster.status().shards().stream()
                .mapToLong(Status.Shard::results)
                .sum();
    }

    private static Cluster connect(TestCluster cluster) {
        return Cluster.connect(
                cluster.local().address(), cluster.local().credentials().path());
    }
}
