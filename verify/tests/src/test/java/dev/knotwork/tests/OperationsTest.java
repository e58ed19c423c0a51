package dev.knotwork.tests;

import static dev.knotwork.tests.StressCase.SLOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Status;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an operator does to a cluster while it is in use. */
@Tag("heavy") // On 4 cores or fewer, only bin/test --full runs it.
class OperationsTest {
    private static final int ITEMS = 6;

    private static TestCluster cluster;
    private static UserProgram gated;
    private static String expected;

    @TempDir
    Path dir;

    @BeforeAll
    static void start(@TempDir Path plain) throws Exception {
        cluster = TestCluster.start(
                "--coordinators", "3", "--shards", "3", "--hubs", "1", "--workers", "2", "--slots", "1");
        gated = UserProgram.named("Gated");
        Files.createFile(plain.resolve("open"));
        expected = gated.plainOutput(plain, ITEMS);
    }

    @BeforeEach
    void mend() throws IOException {
        cluster.restart();
    }

    /** A failed test must not leave its calls on the slots. */
    @AfterEach
    void cancelWhatIsLeft() throws IOException {
        for (Status.Run run : running()) {
            cluster.query(Status.Run.class, "cancel", run.id());
        }
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void forgettingFreesOldResultsOnEveryDiskAndNoYoungerOnes() throws Exception {
        long calls = smallStress();
        assertThat(calls).isPositive();
        long saved = results();
        List<Long> before = resultFileBytes();

        assertThat(forget("1d").await().output()).contains("Forgot 0 results");
        assertThat(results()).isEqualTo(saved);
        assertThat(forget("0s").await().output()).contains("Kept");

        assertThat(results()).isLessThanOrEqualTo(saved - calls);
        await().atMost(Command.LIMIT)
                .untilAsserted(() -> assertThat(resultFileBytes())
                        .zipSatisfy(before, (now, then) -> assertThat(now).isLessThan(then - 20 * calls)));
        cluster.killAll();
        cluster.restart();
        assertThat(smallStress()).isEqualTo(calls);
    }

    @Test
    void aRunningCallStillFindsItsCodeAndContentAfterForgettingThroughALeadersDeath() throws Exception {
        Command run = startGated();

        Command forget = forget("0s");
        cluster.kill("coordinator-2");
        forget.await().output();
        // Fresh processes have nothing in their caches.
        cluster.kill("hub-1", "worker-1", "worker-2");
        cluster.restart();
        open();

        assertThat(run.await().output()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "client, forget --older-than 0s",
        "client, drop Gated.item",
        "worker, forget --older-than 0s",
        "worker, drop Gated.item"
    })
    void onlyAnOperatorDiscardsResults(String kind, String command) throws Exception {
        Map<String, String> other = new HashMap<>(cluster.environment());
        other.put(Credentials.VARIABLE, cluster.local().dir() + "/credentials/" + kind);

        Command.Result refused =
                Command.knotwork(other, (Object[]) command.split(" ")).await();

        assertThat(refused.status()).isEqualTo(1);
        assertThat(refused.err()).contains("a " + kind + "'s credentials");
        assertThatThrownBy(() -> cluster.query(Boolean.class, "drop", "Gated.item", "0123456789abcdef"))
                .hasMessageContaining("no such query");
    }

    @Test
    void aWorkerIsGivenOnlyAWorkersCredentials() throws Exception {
        String variables =
                Files.readString(Path.of("/proc/" + cluster.node("worker-1").pid() + "/environ"));

        assertThat(variables.split("\0", -1))
                .contains(Credentials.VARIABLE + "=" + cluster.local().dir() + "/credentials/worker");
    }

    @Test
    void aDrainingWorkerFinishesWhatItStartedAndNothingRunsTwice() throws Exception {
        String pidOfOne = String.valueOf(cluster.restartWithEndlessDrain("worker-1"));
        cluster.restartWithEndlessDrain("worker-2");
        cluster.awaitStatus(status -> status.workers().size() == 2);
        Command run = startGated();
        String first = firstToStart(pidOfOne);
        try {
            CompletableFuture<?> gone = cluster.stop(first);
            cluster.awaitStatus(status -> status.workers().size() == 1);
            open();

            assertThat(gone).succeedsWithin(Command.LIMIT);
            assertThat(run.await().output()).isEqualTo(expected);
            assertThat(started()).hasSize(ITEMS);
        } finally {
            // The other tests need the usual drain.
            cluster.kill(first.equals("worker-1") ? "worker-2" : "worker-1");
        }
    }

    @Test
    void aCallThatOutlastsTheDrainRunsAgainOnAWorkerAndNotAsASuspect() throws Exception {
        Command run = startGated();
        List<String> workers = List.of(pid("worker-1"), pid("worker-2"));

        cluster.stop(firstToStart(pid("worker-1"))).join();
        open();

        assertThat(run.await().output()).isEqualTo(expected);
        assertThat(started()).hasSizeGreaterThan(ITEMS).isSubsetOf(workers);
    }

    @Test
    void stoppingAHubRunsNothingTwice() throws Exception {
        Command run = startGated();

        cluster.stop("hub-1").join();
        cluster.awaitStatus(
                status -> status.workers().size() == 2 && status.hubs().size() == 3);
        open();

        assertThat(run.await().output()).isEqualTo(expected);
        assertThat(started()).hasSize(ITEMS);
    }

    @Test
    void cancellingARunLeavesAnotherThatSharesItsCalls() throws Exception {
        Command first = startGated();
        String id = running().getFirst().id();
        Command second = cluster.knotwork("run", gated.jar(), dir, ITEMS);
        await().atMost(Command.LIMIT)
                .until(
                        OperationsTest::running,
                        runs -> runs.stream().anyMatch(run -> !run.id().equals(id) && run.accepted() == ITEMS));

        cluster.knotwork("cancel", id).await().output();
        assertThat(first.await().err()).contains("cancelled");
        open();

        assertThat(second.await().output()).isEqualTo(expected);
    }

    @Test
    void coordinatorsRestartInTurnAndOneIsReplacedUnderLoad() throws Exception {
        Command gate = startGated();
        Command stress = cluster.knotwork(SLOW.arguments());
        await().atMost(Command.LIMIT)
                .until(OperationsTest::running, runs -> runs.stream().anyMatch(run -> run.finished() > ITEMS));

        for (String name : List.of("coordinator-1", "coordinator-2", "coordinator-3")) {
            cluster.stop(name).join();
            if (name.endsWith("2")) {
                cluster.wipe(name);
            }
            cluster.restart();
        }
        open();

        assertThat(SLOW.executionsOf(stress)).isPositive();
        assertThat(gate.await().output()).isEqualTo(expected);
    }

    @Test
    void aSmallRunFinishesWhileLongCallsHoldEverySlot(@TempDir Path other) throws Exception {
        Command nightly = startGated();
        Files.createFile(other.resolve("open"));

        assertThat(cluster.run(gated, other, ITEMS)).isEqualTo(expected);

        open();
        assertThat(nightly.await().output()).isEqualTo(expected);
    }

    /** Runs the same small model, which checks its own digest, and returns how many bodies it started. */
    private static long smallStress() throws IOException, InterruptedException {
        return cluster.knotwork("stress", "--json", "--seed=5", "--portfolios=100", "--scenarios=1", "--cost=0")
                .await()
                .json()
                .required("executions")
                .asLong();
    }

    /** Returns once one of its calls is at the gate. */
    private Command startGated() throws IOException {
        Command run = cluster.knotwork("run", gated.jar(), dir, ITEMS);
        await().atMost(Command.LIMIT)
                .until(() -> dir.resolve("started").toFile().length() > 0);
        return run;
    }

    private void open() throws IOException {
        Files.createFile(dir.resolve("open"));
    }

    /** The process id of each start of a gated call. */
    private List<String> started() throws IOException {
        return Files.readAllLines(dir.resolve("started")).stream()
                .map(line -> line.substring(line.indexOf(' ') + 1))
                .toList();
    }

    private String firstToStart(String pidOfOne) throws IOException {
        return started().getFirst().equals(pidOfOne) ? "worker-1" : "worker-2";
    }

    private static String pid(String name) {
        return String.valueOf(cluster.node(name).pid());
    }

    private static Command forget(String age) throws IOException {
        return cluster.knotwork("forget", "--older-than", age);
    }

    private static List<Status.Run> running() throws IOException {
        return cluster.status().runs();
    }

    private static long results() {
        return cluster
                .awaitStatus(status -> status.shards().stream()
                        .noneMatch(shard -> shard.leader().isEmpty()))
                .shards()
                .stream()
                .mapToLong(Status.Shard::results)
                .sum();
    }

    /** For each coordinator, the size of its stores' logs. */
    private static List<Long> resultFileBytes() {
        return Stream.of("coordinator-1", "coordinator-2", "coordinator-3")
                .map(name -> logBytes(new File(cluster.node(name).dir())))
                .toList();
    }

    private static long logBytes(File file) {
        return file.getName().startsWith("log-")
                ? file.length()
                : Stream.ofNullable(file.listFiles())
                        .flatMap(Stream::of)
                        .mapToLong(OperationsTest::logBytes)
                        .sum();
    }
}
