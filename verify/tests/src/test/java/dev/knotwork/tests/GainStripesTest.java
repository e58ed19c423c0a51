package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Ref;
import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.client.Session;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import probe.Probe;

/** Clusters of real processes gain stripes, and refuse a layout under which they would miss saved results. */
@Tag("heavy") // On 4 cores or fewer, only bin/test --full runs it.
class GainStripesTest {
    /** The mark is random, and so shows whether the call ran again. */
    record Marked(long mark, Ref<long[]> table) {}

    static final class Functions {
        static long[] numbers(int seed) {
            return new SplittableRandom(seed)
                    .longs(seed % 50 == 0 ? 100_000 : 100)
                    .toArray();
        }

        @Knot
        static Marked marked(int call) {
            return new Marked(Probe.randomLong(), Ref.of(numbers(call)));
        }
    }

    private final Map<Integer, Long> marks = new ConcurrentHashMap<>();

    @Test
    void allThatWasSavedBeforeAndDuringTheCopyOutlastsTheLossOfACoordinator() throws Exception {
        try (TestCluster cluster = start(3);
                Cluster client = connect(cluster)) {
            save(client, 0, 300);
            AtomicBoolean grown = new AtomicBoolean();
            CompletableFuture<?> load = CompletableFuture.runAsync(() -> {
                for (int call = 300; !grown.get(); call++) {
                    save(client, call, call + 1);
                }
            });

            cluster.restart("--stripes=2");
            grown.set(true);
            load.join();
            cluster.wipe("coordinator-1");
            cluster.wipe("coordinator-1-stripe-2");

            assertThat(marks).hasSizeGreaterThan(300);
            assertAllIsKept(cluster);
        }
    }

    @Test
    void stripesDoubleTwiceBetweenForgettings() throws Exception {
        try (TestCluster cluster = start(1)) {
            for (int stripes = 2; stripes <= 4; stripes *= 2) {
                cluster.knotwork("forget", "--older-than=0s").await().output();
                marks.clear();
                try (Cluster client = connect(cluster)) {
                    save(client, 0, 200);
                }
                cluster.restart("--stripes=" + stripes);
                cluster.killAll();
                cluster.restart();
                assertAllIsKept(cluster);
            }
            assertThat(cluster.status().shards()).hasSize(8).allMatch(shard -> shard.results() > 0);

            // A worker that answers the census would keep the program's code.
            cluster.pause("worker-1");
            assertThat(cluster.knotwork("forget", "--older-than=0s").await().output())
                    .contains("Kept 0 B");
            assertThat(cluster.status().shards()).allMatch(shard -> shard.results() == 0);
        }
    }

    @Test
    void keysThatHaveMovedAreCountedOnce() throws Exception {
        try (TestCluster cluster = start(1)) {
            try (Cluster client = connect(cluster)) {
                save(client, 0, 200);
            }
            long saved = results(cluster.status());

            cluster.restart("--stripes=2");

            cluster.awaitStatus(status -> results(status) == saved);
            assertThat(cluster.knotwork("forget", "--older-than=0s").await().output())
                    .contains("Forgot 200 results");
        }
    }

    private static long results(Status status) {
        return status.shards().stream().mapToLong(Status.Shard::results).sum();
    }

    @Test
    void aWrongLayoutIsRefused() throws Exception {
        try (TestCluster cluster = start(1)) {
            cluster.restart("--stripes=2");
            assertThatThrownBy(() -> cluster.restart("--stripes=3")).hasMessageContaining("cannot change to 3");
            LocalNode first = cluster.node("coordinator-1");
            LocalNode second = cluster.node("coordinator-1-stripe-2");
            cluster.kill(first.name(), second.name());

            assertThat(refusal(cluster, first, first)).contains("--stripes 2 cannot change to 1");
            assertThat(refusal(cluster, second, second)).contains("belongs to stripe 2 of 2");
            assertThat(refusal(cluster, first, second, first)).contains("belongs to stripe 1 of 2");

            cluster.wipe(second.name());
            cluster.knotwork("up", "--dir", cluster.local().dir());
            await().atMost(Command.LIMIT)
                    .until(() -> Files.readString(Path.of(first.log())).contains("its folders are all new"));
            assertThat(cluster.status().shards())
                    .filteredOn(shard -> shard.leader().isEmpty())
                    .hasSize(2);
            List<String> notices = new CopyOnWriteArrayList<>();
            try (var _ =
                    Session.connect(cluster.local().addresses(), cluster.local().credentials(), "", notices::add)) {
                await().atMost(Command.LIMIT).until(() -> notices.toString().contains("A shard has no leader"));
            }
        }
    }

    @Test
    void anEmptyFirstStripeDoesNotServeWhetherOrNotTheSecondHasRestarted() throws Exception {
        try (TestCluster cluster = start(1)) {
            cluster.restart("--stripes=2");
            try (Cluster client = connect(cluster)) {
                save(client, 0, 20);
            }
            LocalNode first = cluster.node("coordinator-1");
            Path unmounted = Path.of(first.dir() + ".unmounted");
            cluster.kill(first.name());
            Files.move(Path.of(first.dir()), unmounted);

            for (int round = 0; round < 2; round++) {
                Files.deleteIfExists(Path.of(first.log()));
                Command up = cluster.knotwork("up", "--dir", cluster.local().dir());
                await().atMost(Command.LIMIT)
                        .ignoreExceptions()
                        .until(() -> Files.readString(Path.of(first.log())).contains("folders of stripe 1 are empty"));
                cluster.awaitStatus(status -> status.held()
                        && status.shards().stream()
                                .allMatch(shard -> shard.leader().isEmpty()));
                up.close();
                cluster.killAll();
            }

            Files.move(Path.of(first.dir()), Path.of(first.dir() + ".empty"));
            Files.move(unmounted, Path.of(first.dir()));
            cluster.restart();
            assertAllIsKept(cluster);
        }
    }

    private static String refusal(TestCluster cluster, LocalNode own, LocalNode... all) throws Exception {
        List<String> addresses = Arrays.stream(all).map(LocalNode::address).toList();
        return cluster.knotwork(
                        "coordinator",
                        "--dir=" + own.dir(),
                        "--listen=" + own.address(),
                        "--shards=2",
                        "--stripes=" + all.length,
                        "--cluster=" + String.join(",", addresses))
                .await()
                .err();
    }

    private void save(Cluster client, int from, int to) {
        IntStream.range(from, to)
                .forEach(call -> marks.put(
                        call, client.call(() -> Functions.marked(call)).mark()));
    }

    /** It asks a machine of the last stripe, which is new or restarted, and so has nothing in its cache. */
    private void assertAllIsKept(TestCluster cluster) throws Exception {
        Address last = Address.parse(cluster.status().coordinators().getLast().address());
        cluster.kill("worker-1");
        cluster.restart();
        try (Cluster client =
                Cluster.connect(last.toString(), cluster.local().credentials().path())) {
            marks.forEach((call, mark) -> {
                Marked again = client.call(() -> Functions.marked(call));
                assertThat(again.mark()).isEqualTo(mark);
                assertThat(again.table().get()).isEqualTo(Functions.numbers(call));
            });
        }
    }

    private static TestCluster start(int coordinators) throws Exception {
        return TestCluster.start("--coordinators=" + coordinators, "--shards=2", "--workers=1", "--slots=1");
    }

    private static Cluster connect(TestCluster cluster) {
        return Cluster.connect(
                cluster.local().address(), cluster.local().credentials().path());
    }
}
