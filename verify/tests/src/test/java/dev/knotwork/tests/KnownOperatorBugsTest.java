package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open bugs in what operators are told, and in their commands. */
class KnownOperatorBugsTest extends OnSharedCluster {
    private static final String STEPS = """
            @Knot static int step(String dir, int i) { mark(dir, "step"); work(100); return i; }

            @Knot static int picky() { throw new IllegalArgumentException("no curve"); }

            public static void main(String[] args) {
                int last = 0;
                while (last < Integer.parseInt(args[1])) last = step(args[0], last + 1);
            }
            """;

    @BeforeEach
    void startWhatIsDown() throws IOException {
        cluster.restart();
    }

    @Test
    @KnownBug("8.1")
    void aCallThatThrewIsShownAsFailed() throws Exception {
        Command.Result call =
                cluster.knotwork("call", program(STEPS).jar(), "Main.picky").await();
        assertThat(call.err()).contains("no curve");

        Status.State state = endOfLatestRun();

        shows(() -> assertThat(state).isEqualTo(Status.State.FAILED));
    }

    @Test
    @KnownBug(value = "8.2", sometimes = true)
    void aCallerIsToldThatThereIsNoWorker() throws Exception {
        Command run = cluster.knotwork("run", program(STEPS).jar(), dir, 10_000);
        awaitMarks(dir, "step", 2);

        cluster.kill("worker-1");
        cluster.awaitStatus(status -> status.workers().isEmpty());

        try (run) {
            shows(() -> await().atMost(Duration.ofSeconds(15))
                    .untilAsserted(() -> assertThat(run.errSoFar()).containsIgnoringCase("worker")));
        }
    }

    @Test
    @KnownBug("8.3")
    void aLostWorkerIsStillListedByTheNextLeader() throws Exception {
        cluster.kill("worker-1");
        cluster.awaitStatus(status -> !status.lostWorkers().isEmpty());

        cluster.restartWith("coordinator-1", Map.of());
        Status status = await().atMost(Command.LIMIT).ignoreExceptions().until(cluster::status, _ -> true);
        cluster.kill("coordinator-1");

        shows(() -> assertThat(status.lostWorkers()).isNotEmpty());
    }

    @Test
    @KnownBug("8.4")
    void downOnACopyOfAFolderLeavesTheOriginalRunning() throws Exception {
        Files.copy(cluster.local().dir().resolve("cluster.json"), dir.resolve("cluster.json"));

        cluster.knotwork("down", "--dir", dir).await();

        shows(() -> assertThat(cluster.node("coordinator-1").process()).isPresent());
    }

    /** The page shows the state that this query gives. */
    @Test
    @KnownBug(value = "8.5", sometimes = true)
    void aRunWhoseClientWasKilledIsShownAsAbandoned() throws Exception {
        Command run = cluster.knotwork("run", program(STEPS).jar(), dir, 10_000);
        awaitMarks(dir, "step", 3);

        run.close();
        Status.State state = endOfLatestRun();

        shows(() -> assertThat(state).isEqualTo(Status.State.ABANDONED));
    }

    private static Status.State endOfLatestRun() {
        return await().atMost(Command.LIMIT)
                .until(
                        () -> Stream.of(cluster.query(Status.Run[].class, "runs"))
                                .max(Comparator.comparingLong(Status.Run::startedMillis))
                                .orElseThrow()
                                .state(),
                        state -> state != Status.State.RUNNING && state != Status.State.DETACHED);
    }
}
