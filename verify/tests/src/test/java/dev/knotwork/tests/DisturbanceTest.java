package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Neither a cancel nor a passing fault changes an answer, even of a function that carries on after it. */
class DisturbanceTest {
    private static TestCluster cluster;
    private static UserProgram program;

    @TempDir
    Path dir;

    /** The process id of the first user's run, once it has begun. */
    private long firstUser;

    @BeforeAll
    static void start() throws IOException {
        program = UserProgram.named("Disturbances").listing("Disturbances$Disk");
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"sleep, 50", "cached-fallback, 50", "initializer, 35"})
    void aCancelLeavesNothingForALaterRun(String kind, String answer) throws Exception {
        cancel(begin(kind, 0));
        cluster.awaitStatus(status -> status.workers().stream().anyMatch(worker -> worker.longestCall() == null));

        assertThat(begin(kind, 1).await().output()).isEqualToIgnoringNewLines(answer);
    }

    @ParameterizedTest
    @CsvSource({"failed-future", "forgotten-future"})
    void aCancelDoesNotReachARunThatWaitsForItsFuture(String kind) throws Exception {
        Command first = begin(kind, 0);
        String id = running();
        Command second = begin(kind, 1);
        cluster.query(Status.Run.class, "cancel", id);
        first.await();

        assertThat(second.await().output()).isEqualToIgnoringNewLines("50");
    }

    @Test
    void aCalleeThatIsTakenOverLeavesItsCallerAlone() throws Exception {
        assertThat(cluster.run(program, "monitors", dir)).isEqualToIgnoringNewLines("[53, 53, 53, 53]");
    }

    @ParameterizedTest
    @CsvSource({"lock", "timed-lock", "semaphore"})
    void aTryGetsWhatOnlyAnotherCallHolds(String kind) throws Exception {
        assertThat(cluster.run(program, "tries", dir, kind)).isEqualToIgnoringNewLines("[true, true, true, true]");
    }

    @ParameterizedTest
    @CsvSource({"once", "in-time", "end-of-data"})
    void aBodyThatCanRunWithoutAFaultGivesThatAnswer(String kind) throws Exception {
        assertThat(cluster.run(program, "sound", dir, kind)).isEqualToIgnoringNewLines("true");
    }

    @ParameterizedTest
    @CsvSource({
        "file, NoSuchFileException",
        "writer, IOException",
        "task, NoSuchFileException",
        "get, TimeoutException",
        "latch, a wait that timed out",
        "poll, a wait that timed out",
        "future, a wait that timed out",
        "join, a wait that timed out"
    })
    void aBodyThatAlwaysMeetsAFaultEndsInAnError(String kind, String cause) throws Exception {
        Command.Result result =
                cluster.knotwork("run", program.jar(), "sound", dir, kind).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("KnotworkException", cause, "is not saved");
    }

    private Command begin(String kind, int user) throws IOException {
        Command run = cluster.knotwork("run", program.jar(), "shared", dir, kind, user, firstUser);
        if (user == 0) {
            firstUser = run.process().pid();
        }
        await().atMost(Command.LIMIT).until(() -> Files.exists(dir.resolve("begun" + user)));
        return run;
    }

    private static void cancel(Command run) throws IOException, InterruptedException {
        cluster.query(Status.Run.class, "cancel", running());
        run.await();
    }

    private static String running() throws IOException {
        return cluster.status().runs().stream()
                .filter(run -> run.state() == Status.State.RUNNING)
                .findFirst()
                .orElseThrow()
                .id();
    }
}
