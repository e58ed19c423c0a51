package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.Snippets.release;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An open bug in which calls wait too long. */
@Tag("heavy")
class KnownWaitingBugsTest {
    private static final Duration HANG = Duration.ofSeconds(15);

    @TempDir
    Path dir;

    /** These are the steps after which a large cluster once crawled. On a small one it has not been seen. */
    @Test
    @KnownBug(value = "7.11", sometimes = true)
    void aClusterKeepsGoingAfterThreeBusyRunsAreCancelled() throws Exception {
        UserProgram program = program("""
                @Knot static int leaf(String salt, int group, int i) { work(1); return 1; }

                @Knot static int group(String salt, int group) { return sum(Knotwork.map(upTo(100), i -> leaf(salt, group, i))); }

                public static void main(String[] args) throws IOException {
                    group(args[1], -1);
                    mark(args[0], "ready");
                    System.in.read();
                    System.out.print(sum(Knotwork.map(upTo(Integer.parseInt(args[2])), group -> group(args[1], group))));
                }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=2")) {
            for (int salt = 0; salt < 3; salt++) {
                release(cluster.knotwork("run", program.jar(), dir, salt, 20_000));
            }
            cluster.awaitStatus(status ->
                    status.runs().stream().filter(run -> run.accepted() > 1).count() == 3);
            cancelAll(cluster);
            Command next = cluster.knotwork("run", program.jar(), dir, "next", 10);
            release(next);
            cluster.awaitStatus(status -> !next.process().isAlive()
                    || status.runs().stream().anyMatch(run -> run.state() == Status.State.RUNNING));

            shows(() -> assertThat(next.process().waitFor(HANG.multipliedBy(2)))
                    .as("ended")
                    .isTrue());
            assertThat(next.await().output()).isEqualTo("1000");
        }
    }

    private static void cancelAll(TestCluster cluster) throws IOException {
        for (Status.Run run : cluster.status().runs()) {
            cluster.query(Status.Run.class, "cancel", run.id());
        }
    }
}
