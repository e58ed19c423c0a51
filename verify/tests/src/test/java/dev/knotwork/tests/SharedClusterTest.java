package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import dev.knotwork.cli.local.Jvm;
import dev.knotwork.cli.local.Role;
import dev.knotwork.protocol.DayUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A user's day on a cluster whose workers the elastic example starts and drains. */
@Tag("heavy")
class SharedClusterTest {
    static final class Functions {
        @Knot
        static long tree(int levels, int width, int millis) {
            return node(0, levels, width, millis);
        }

        @Knot
        static long node(long id, int levels, int width, int millis) {
            if (levels == 0) {
                try {
                    Thread.sleep(millis);
                } catch (InterruptedException e) {
                    throw new IllegalStateException(e);
                }
                return 1;
            }
            return Knotwork.map(
                            IntStream.range(0, width).boxed().toList(),
                            i -> node(id * width + i, levels - 1, width, millis))
                    .stream()
                    .mapToLong(Long::longValue)
                    .sum();
        }

        @Knot
        static long[] megabyte(int seed) {
            return new SplittableRandom(seed).longs(125_000).toArray();
        }

        @Knot
        static Ref<long[]> megabyteInRef(int seed) {
            return Ref.of(new SplittableRandom(seed).longs(125_000).toArray());
        }
    }

    @Test
    void workersFollowTheWorkAndTheRecordsOutlastARestart() throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=0")) {
            Path secrets = cluster.local().credentials().path();
            cluster.knotwork("credentials", "--dir", secrets, "--user", "ann")
                    .await()
                    .output();
            cluster.knotwork("share", "ann", "2.5").await().output();
            Command pool = startPool(cluster, secrets.resolve("worker"));
            try (Cluster ann = Cluster.connect(cluster.local().address(), secrets.resolve("users/ann"));
                    Cluster large = Cluster.connect(cluster.local().address(), secrets.resolve("client"))) {
                CompletableFuture<Long> endless = large.submit(() -> Functions.tree(2, 1400, 100));
                cluster.awaitStatus(status -> status.workers().size() == 3 && status.slotsWanted() > 1_500_000);
                assertThat(cluster.status().slotsWanted()).isLessThan(2_500_000);
                assertThat(ann.call(() -> Functions.tree(2, 10, 20))).isEqualTo(100);
                ann.call(() -> Functions.megabyte(1));
                ann.call(() -> Functions.megabyteInRef(2));
                assertThat(Command.knotwork(as(cluster, secrets.resolve("users/ann")), "cancel", large.runId())
                                .await()
                                .err())
                        .contains("belongs to client");

                cluster.knotwork("revoke", "client").await().output();
                assertThatThrownBy(endless::join).hasMessageContaining("revoked");
                cluster.awaitStatus(status -> status.workers().isEmpty() && status.slotsWanted() == 0);
                assertThat(cluster.status().lostWorkers()).isEmpty();
                await().atMost(Command.LIMIT).until(() -> usageOfAnn(cluster).storedBytes() >= 2_000_000);
            } finally {
                pool.process().destroy();
                pool.process().waitFor(Command.LIMIT);
            }

            cluster.killAll();
            cluster.restart();
            assertThat(usageOfAnn(cluster).storedBytes()).isGreaterThanOrEqualTo(2_000_000);
            assertThat(usageOfAnn(cluster).cpuNanos()).isGreaterThanOrEqualTo(2_000_000_000L);
            assertThat(cluster.knotwork("usage", "--json")
                            .await()
                            .json()
                            .get(0)
                            .get("user")
                            .asText())
                    .isEqualTo("ann");
            assertThat(cluster.knotwork("share").await().output()).containsPattern("ann +2.5");
            assertThat(cluster.knotwork("audit", "--json").await().json().findValuesAsText("action"))
                    .containsExactly("share", "revoke", "cancel");
            assertThat(Command.knotwork(as(cluster, secrets.resolve("client")), "runs")
                            .await()
                            .err())
                    .contains("revoked");
        }
    }

    private static DayUsage usageOfAnn(TestCluster cluster) throws IOException {
        return Stream.of(cluster.query(DayUsage[].class, "usage", ""))
                .filter(day -> day.user().equals("ann"))
                .reduce(new DayUsage("", "ann", 0, 0), DayUsage::plus);
    }

    private static Command startPool(TestCluster cluster, Path credentials) throws IOException {
        Path launcher = cluster.local().dir().resolve("knotwork");
        Files.writeString(launcher, """
                #!/bin/sh
                [ "$1" = worker ] && exec '%s' "$@"
                exec '%s' "$@"
                """.formatted(
                String.join("' '", Jvm.command(Role.WORKER, List.of("-Xmx512m"))), String.join("' '", Jvm.command())));
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        return Command.start(
                as(cluster, credentials),
                "python3",
                "../../examples/elastic/pool.py",
                "--knotwork",
                launcher,
                "--most=3",
                "--every=0.5",
                "--linger=2");
    }

    private static Map<String, String> as(TestCluster cluster, Path credentials) {
        return Map.of("KNOTWORK_CLUSTER", cluster.local().address(), "KNOTWORK_CREDENTIALS", credentials.toString());
    }
}
