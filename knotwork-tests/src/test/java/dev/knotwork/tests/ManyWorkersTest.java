package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import dev.knotwork.protocol.Status;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Eight workers share calls, and share out work. */
class ManyWorkersTest {
    private static final int WORKERS = 8;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--workers", "" + WORKERS, "--slots", "1");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void twentyThousandCallersOfOneKeyCauseOneExecutionAndOneRequestForEachHub(@TempDir Path dir) throws Exception {
        int callers = 20_000;
        File arrivals = Files.createDirectory(dir.resolve("arrivals")).toFile();
        Command run = cluster.knotwork("run", UserProgram.named("HotKey").jar(), dir, callers);

        await().atMost(Command.LIMIT)
                .untilAsserted(() -> assertThat(Stream.of(arrivals.listFiles())
                                .mapToLong(File::length)
                                .sum())
                        .isEqualTo(callers));
        Files.createFile(dir.resolve("open"));

        assertThat(run.await().output()).isEqualTo(callers + " callers got 1 value\n");
        assertThat(arrivals.list()).as("workers with callers").hasSize(WORKERS);
        assertThat(dir.resolve("executions")).hasSize(1);
        Status status = cluster.status();
        Status.HotKey hottest = status.hotKeys().stream()
                .max(Comparator.comparingLong(Status.HotKey::shardRequests))
                .orElseThrow();
        assertThat(hottest.shardRequests()).isBetween(1L, (long) status.hubs().size());
    }

    @Test
    void oneCallOverALopsidedTreeGivesEveryWorkerAnEvenShare() throws Exception {
        UserProgram tree = UserProgram.named("LopsidedTree");
        int leaves = 30_000;
        List<Long> before = executions();

        assertThat(cluster.run(tree, leaves, 1_000_000)).isEqualTo(tree.plainOutput(leaves, 0));

        List<Long> after = executions();
        List<Long> shares = IntStream.range(0, WORKERS)
                .mapToObj(i -> after.get(i) - before.get(i))
                .toList();
        long all = shares.stream().mapToLong(share -> share).sum();
        assertThat(all).isEqualTo(2 * leaves - 1);
        assertThat(shares).allSatisfy(share -> assertThat(share).isCloseTo(all / WORKERS, withinPercentage(15)));
    }

    private static List<Long> executions() throws IOException {
        return cluster.status().workers().stream()
                .sorted(Comparator.comparing(Status.Worker::name))
                .map(Status.Worker::executions)
                .toList();
    }
}
