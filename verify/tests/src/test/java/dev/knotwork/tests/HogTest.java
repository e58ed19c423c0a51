package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Neither parents that hold much memory nor cancelled calls that never end take a worker from other runs. */
class HogTest {
    private static TestCluster cluster;
    private static UserProgram hogs;

    @BeforeAll
    static void start() throws IOException {
        hogs = UserProgram.named("Hogs");
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2", "--worker-heap=256m");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    /** All the parents together would need several heaps. The count shows that none ran out of memory and ran again. */
    @ParameterizedTest
    @CsvSource({"root, 421", "nested, 603", "lambdas, 21"})
    void parentsOfFourMegabytesEachRunOnce(String shape, long calls) throws Exception {
        long before = worker().executions();

        assertThat(cluster.run(hogs, shape)).isEqualTo(hogs.plainOutput(shape));
        assertThat(worker().executions() - before).isEqualTo(calls);
    }

    /** These wait for slow calls, so all 400 are in flight at once. Plain Java would sleep for each of them. */
    @ParameterizedTest
    @CsvSource({
        "parents, 79800.0, 401",
        "late, 79800.0, 402",
        "gradual, 79800.0, 417",
        "forks, 79800.0, 403",
        "sleepers, 79800.0, 401",
        "results, 4950.0, 4001",
        "content, 79800.0, 402",
        "loader, 79800.0, 401",
        "chain, 820.0, 41"
    })
    void parentsOfSlowCallsRunOnceWheneverTheyGrow(String shape, String sum, long calls) throws Exception {
        long before = worker().executions();

        assertThat(cluster.run(hogs, shape).strip()).isEqualTo(sum);
        assertThat(worker().executions() - before).isEqualTo(calls);
    }

    @ParameterizedTest
    @CsvSource({"loop", "recursion", "stream", "sleep"})
    void aCancelledCallIsStoppedAndItsWorkerCarriesOn(String kind) throws Exception {
        long begun = cancelEndless(kind);

        assertThat(worker().executions()).as("the count of the same process").isGreaterThanOrEqualTo(begun);
    }

    @Test
    void aCancelledCallInsideTheJdkEndsWithItsWorkersJvm() throws Exception {
        cancelEndless("jdk");

        assertThat(cluster.run(hogs, "sound")).isEqualTo(hogs.plainOutput("sound"));
    }

    /** Returns how many calls the worker had begun at the time of the cancel, once its slots are free again. */
    private static long cancelEndless(String kind) throws Exception {
        Command run = cluster.knotwork("run", hogs.jar(), "endless", kind);
        Status.Worker stuck = cluster.awaitStatus(status -> status.workers().stream()
                        .map(Status.Worker::longestCall)
                        .anyMatch(call -> call != null && call.function().contains("endless") && call.seconds() > 1))
                .workers()
                .getFirst();
        cluster.knotwork("cancel", Objects.requireNonNull(stuck.longestCall()).run())
                .await()
                .output();
        assertThat(run.await().status()).isNotZero();
        cluster.awaitStatus(status -> status.workers().stream().anyMatch(worker -> worker.longestCall() == null));
        return stuck.executions();
    }

    private static Status.Worker worker() throws IOException {
        return cluster.status().workers().getFirst();
    }
}
