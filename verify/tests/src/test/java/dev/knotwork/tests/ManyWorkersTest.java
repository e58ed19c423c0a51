package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import dev.knotwork.protocol.Status;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Eight workers share calls, and share out work. */
class ManyWorkersTest {
    private static final int WORKERS = 8;
    private static final int CALLERS = 20_000;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        // Either way there are several hubs, since each coordinator has one.
        cluster = Command.FULL
                ? TestCluster.start("--workers=" + WORKERS, "--slots=1")
                : TestCluster.start("--workers=" + WORKERS, "--slots=1", "--coordinators=1", "--hubs=2");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void twentyThousandCallersOfOneKeyCauseOneExecutionAndOneRequestForEachHub(@TempDir Path dir) throws Exception {
        Path jar = UserProgram.named("HotKey").jar();
        Command run = cluster.knotwork("run", jar, dir, CALLERS);
        spreadOverAllWorkers(dir);
        shardRequestsWhenAllWait(dir.resolve("start-callers"));
        assertThat(dir.resolve("hot-executions")).doesNotExist();
        // A call that has not begun may be lent to an idle worker, and each loan adds requests. So this one begins
        // first.
        Command first = cluster.knotwork("run", jar, dir);
        await().atMost(Command.LIMIT).until(dir.resolve("hot-executions").toFile()::exists);
        long before = shardRequestsWhenAllWait(dir.resolve("start-callers"));

        Files.createFile(dir.resolve("start"));
        long after = shardRequestsWhenAllWait(dir.resolve("hot-callers"));
        Files.createFile(dir.resolve("hot"));

        assertThat(run.await().output()).isEqualTo(CALLERS + " callers got 1 value\n");
        assertThat(dir.resolve("hot-callers").toFile().list()).hasSize(WORKERS);
        assertThat(first.await().output()).isEmpty();
        assertThat(dir.resolve("start-executions")).hasSize(1);
        assertThat(dir.resolve("hot-executions")).hasSize(1);
        assertThat(after - before).isBetween(1L, (long) cluster.status().hubs().size());
    }

    /**
     * Each worker asks once, unless the call is lent before it begins: then lender and thief ask again. Only such a request
     * may add one at the shard.
     */
    @EnabledIfSystemProperty(named = "knotwork.full", matches = "true")
    @Test
    void twentyThousandCallersThatRaceForANewKeyCauseOneRequestForEachHubAndLoan(@TempDir Path dir) throws Exception {
        Command run = cluster.knotwork("run", UserProgram.named("HotKey").jar(), dir, CALLERS);
        spreadOverAllWorkers(dir);
        long before = shardRequestsWhenAllWait(dir.resolve("start-callers"));
        long askedBefore = hubRequests();
        assertThat(dir.resolve("hot-executions")).doesNotExist();

        Files.createFile(dir.resolve("start"));
        long after = shardRequestsWhenAllWait(dir.resolve("hot-callers"));
        long askedAgain = hubRequests() - askedBefore - WORKERS;
        Files.createFile(dir.resolve("hot"));

        assertThat(run.await().output()).isEqualTo(CALLERS + " callers got 1 value\n");
        assertThat(dir.resolve("hot-callers").toFile().list()).hasSize(WORKERS);
        assertThat(dir.resolve("hot-executions")).hasSize(1);
        long hubs = cluster.status().hubs().stream()
                .filter(hub -> hub.workers() > 0)
                .count();
        // A loan costs its lender a watch and a later claim, and its thief a claim.
        assertThat(askedAgain).isBetween(0L, 3L * WORKERS);
        assertThat(after - before).isBetween(1L, hubs + askedAgain);
    }

    @Tag("heavy") // On 4 cores or fewer, only bin/test --full runs it.
    @Test
    void oneCallOverALopsidedTreeGivesEveryWorkerAnEvenShare() throws Exception {
        UserProgram tree = UserProgram.named("LopsidedTree");
        int leaves = 15_000;
        // Calls of another length share no results, and see that each worker has loaded the program.
        cluster.run(tree, leaves / 3, 900_000);
        List<Long> before = executions();

        assertThat(cluster.run(tree, leaves, 1_000_000)).isEqualTo(tree.plainOutput(leaves, 0));

        List<Long> after = executions();
        List<Long> shares = IntStream.range(0, WORKERS)
                .mapToObj(i -> after.get(i) - before.get(i))
                .toList();
        long all = shares.stream().mapToLong(share -> share).sum();
        assertThat(all).isEqualTo(2 * leaves - 1);
        long mean = all / WORKERS;
        assertThat(shares).allSatisfy(share -> assertThat(share).isGreaterThan(mean / 10));
        // How even the shares are is a benchmark: it depends on what else the machine is doing.
        if (Command.FULL) {
            assertThat(shares).allSatisfy(share -> assertThat(share).isCloseTo(mean, withinPercentage(15)));
        }
    }

    private static void spreadOverAllWorkers(Path dir) throws IOException {
        await().atMost(Command.LIMIT)
                .until(dir.resolve("start-callers").toFile()::list, pids -> pids != null && pids.length == WORKERS);
        Files.createFile(dir.resolve("spread"));
    }

    /** All the requests that the shards have had, once every caller has arrived and no more requests come. */
    private static long shardRequestsWhenAllWait(Path arrivals) {
        await().atMost(Command.LIMIT).until(arrivals.toFile()::listFiles, files -> bytesIn(files) == CALLERS);
        // A caller that has left its slot has made its request.
        cluster.awaitStatus(status -> status.workers().stream()
                .map(Status.Worker::longestCall)
                .allMatch(call -> call == null || call.function().contains("gate")));
        AtomicLong previous = new AtomicLong(-1);
        return await().atMost(Command.LIMIT)
                .pollInterval(Duration.ofSeconds(2))
                .until(ManyWorkersTest::shardRequests, requests -> previous.getAndSet(requests) == requests);
    }

    private static long bytesIn(File[] files) {
        return files == null ? 0 : Stream.of(files).mapToLong(File::length).sum();
    }

    private static long shardRequests() throws IOException {
        return cluster.status().shards().stream()
                .mapToLong(Status.Shard::requests)
                .sum();
    }

    private static long hubRequests() throws IOException {
        return cluster.status().hubs().stream().mapToLong(Status.Hub::requests).sum();
    }

    private static List<Long> executions() throws IOException {
        return cluster.status().workers().stream()
                .sorted(Comparator.comparing(Status.Worker::name))
                .map(Status.Worker::executions)
                .toList();
    }
}
