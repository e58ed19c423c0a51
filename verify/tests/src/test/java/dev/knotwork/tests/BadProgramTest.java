package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.knotwork.Cluster;
import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bad programs cost only themselves, and awkward ones work. */
@Tag("heavy") // On 4 cores or fewer, only bin/test --full runs it.
class BadProgramTest {
    private static final int WORKERS = 3;

    private static TestCluster cluster;
    private static UserProgram mishaps;

    @TempDir
    Path dir;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start(
                "--coordinators", "1", "--workers", "" + WORKERS, "--slots", "2", "--worker-heap", "256m");
        mishaps = UserProgram.named("Mishaps");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void replaceLostWorkers() throws IOException {
        cluster.restart();
    }

    @Test
    void aCycleEnteredAtTwelvePointsIsNamedToEachCaller() throws Exception {
        List<String> lines = lines("cycle");

        assertThat(lines).hasSize(14).allMatch(line -> line.contains("KnotworkException: A call needs its own result"));
        assertThat(lines.subList(0, 12))
                .allMatch(line -> line.contains("Mishaps.ping") && line.contains("Mishaps.pong"));
        assertThat(lines.get(12)).contains("Mishaps.itself(String) -> Mishaps.itself(String)");
    }

    @Test
    void aSlowSharedCallIsNoCycle() throws Exception {
        Command run = cluster.knotwork("run", mishaps.jar(), "slow", dir);
        cluster.awaitStatus(status -> status.stalled().stream().anyMatch(stall -> stall.seconds() > 4));
        Files.createFile(dir.resolve("go"));

        assertThat(run.await().output()).isEqualTo("40\n");
        assertThat(runners()).hasSize(1);
    }

    @Test
    void endlessRecursionHitsTheDepthLimit() throws Exception {
        assertDepthError(lines("deep"));
    }

    @Test
    void endlessRecursionThatBranchesHitsTheDepthLimit() throws Exception {
        assertDepthError(lines("bushy"));
    }

    private void assertDepthError(List<String> printed) throws Exception {
        assertThat(printed).singleElement().asString().containsPattern("the depth limit is 2[0-9]000");
        assertThat(liveWorkers()).isEqualTo(WORKERS);
    }

    @Test
    void aCallFromAnotherThreadOrAnInitializerFailsWithAdviceEvenIfThatIsCaught() throws Exception {
        List<String> lines = lines("threads");

        assertThat(lines).hasSize(5).last().asString().contains("from a class initializer");
        assertThat(lines.subList(0, 4)).allMatch(line -> line.contains("Write Knotwork.map or Knotwork.fork"));
    }

    @Test
    void aFailureOfCircumstanceIsNotSavedUnderAParentThatCatchesEverything() throws Exception {
        assertThat(String.join(" ", lines("circumstance")).replaceAll("java[a-z.]+", ""))
                .isEqualTo("IOException 7 IllegalStateException: TimeoutException 7 InterruptedException 7"
                        + " AssertionError 7 StackOverflowError 7 IOException 7 IOException 7");
    }

    @Test
    void aFieldThatAnExceptionLeftBehindCannotBeRead() throws Exception {
        assertThat(lines("field"))
                .satisfiesExactly(
                        message -> assertThat(message).isEqualTo("no luck"),
                        field -> assertThat(field).contains("KnotworkException: The field words of a Mishaps$Wordy"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            exit       | 6 | tried to exit its JVM
            halt       | 6 | tried to halt its JVM
            reflection | 1 | Mishaps.harm.* halted or crashed its JVM
            segfault   | 6 | Mishaps.harm.* halted or crashed its JVM
            heap       | 2 | 'OutOfMemoryError|ran out of memory'
            """)
    void aHarmfulCallFailsAloneAndIsTriedAgainLater(String kind, int count, String error) throws Exception {
        assertHarmless(kind, count, error);
    }

    @Test
    void aMapOver500CallsThatCrashTheirJvmEndsNoWorker() throws Exception {
        assertThat(lines("crashes"))
                .satisfiesExactly(
                        map -> assertThat(map).containsPattern("Mishaps.harm.* halted or crashed its JVM"),
                        sound -> assertThat(sound).isEqualTo("100"));
        assertThat(liveWorkers()).isEqualTo(WORKERS);
    }

    @EnabledIfSystemProperty(named = "knotwork.full", matches = "true")
    @ParameterizedTest
    @CsvSource({"huge, 6", "heap, 6", "leak, 3"})
    void callsThatExhaustEveryHeapEndNoWorker(String kind, int count) throws Exception {
        assertHarmless(kind, count, "OutOfMemoryError|ran out of memory");
    }

    @Test
    void aClientsLambdaThatHaltsItsJvmEndsNoWorker() throws IOException {
        haltAJvm();
    }

    private void haltAJvm() throws IOException {
        try (Cluster client = Cluster.connect(
                cluster.local().address(), cluster.local().credentials().path())) {
            assertThatThrownBy(() -> client.call(
                            () -> Runtime.class.getMethod("halt", int.class).invoke(Runtime.getRuntime(), 3)))
                    .isInstanceOf(KnotworkException.class)
                    .hasMessageContaining("halted or crashed its JVM");
            assertThat(client.call(() -> 7)).isEqualTo(7);
        }
        assertThat(liveWorkers()).isEqualTo(WORKERS);
    }

    /** After the second kill the call runs in a worker's child. The kills then take turns between child and worker. */
    @Test
    void aSoundCallThatIsKilledSixTimesAndThenFrozenStillFinishes() throws Exception {
        haltAJvm(); // Kills count in full only while some worker has lately crashed.
        Command run = cluster.knotwork("run", mishaps.jar(), "killed", dir);
        for (int kills = 0; kills < 6; kills++) {
            ProcessHandle runner = awaitRunner(kills);
            if (kills >= 2) {
                assertThat(runner.parent().orElseThrow().info().command().orElseThrow())
                        .as("the parent of a child")
                        .endsWith("java");
            }
            if (kills % 2 == 0 && kills > 0) {
                runner = runner.parent().orElseThrow();
            }
            runner.destroyForcibly();
            runner.onExit().join();
            cluster.restart();
        }
        Command.start(Map.of(), "kill", "-STOP", awaitRunner(6).pid()).await().output();
        awaitRunner(7);
        Files.createFile(dir.resolve("go"));

        assertThat(run.await().output()).isEqualTo("1\n");
        assertThat(runners()).hasSize(8);
    }

    @Test
    void locksInitializersOrderAndMutationAreAsInPlainJava() throws Exception {
        UserProgram customs = UserProgram.named("Customs");

        assertThat(cluster.run(customs)).isEqualTo(customs.plainOutput());
    }

    private void assertHarmless(String kind, int count, String error) throws Exception {
        List<String> lines = lines(kind, count);

        assertThat(lines).hasSize(count + 2).endsWith("200", "7");
        assertThat(lines.subList(0, count)).allSatisfy(line -> assertThat(line).containsPattern(error));
        assertThat(liveWorkers()).isEqualTo(WORKERS);
    }

    private List<String> lines(String kind, Object... more) throws IOException, InterruptedException {
        return cluster.run(mishaps, kind, dir, more).lines().toList();
    }

    private ProcessHandle awaitRunner(int number) {
        List<String> pids = await().atMost(Command.LIMIT).until(this::runners, all -> all.size() > number);
        return ProcessHandle.of(Long.parseLong(pids.get(number))).orElseThrow();
    }

    private List<String> runners() throws IOException {
        return Files.exists(dir.resolve("pids")) ? Files.readAllLines(dir.resolve("pids")) : List.of();
    }

    private static long liveWorkers() {
        return cluster.local().nodes().stream()
                .filter(node ->
                        node.name().startsWith("worker") && node.process().isPresent())
                .count();
    }
}
