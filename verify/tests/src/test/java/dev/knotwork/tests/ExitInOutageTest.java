package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.marks;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A submitted {@code main} that ends while the cluster is down. */
@Tag("heavy")
class ExitInOutageTest {
    private static final String COORDINATOR = "coordinator-1";

    private TestCluster cluster;

    @TempDir
    Path dir;

    @BeforeEach
    void start() throws Exception {
        cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=2");
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void aMainThatEndsWithItsOwnStatusDuringAnOutageDoesNotRunAgain() throws Exception {
        UserProgram program = Snippets.program(Snippets.signals(), """
                public static void main(String[] args) {
                    mark(args[0], "started");
                    while (!signals.Signals.isGiven(args[0] + "/gate")) work(20);
                    System.exit(3);
                }
                """);
        String run =
                cluster.knotwork("submit", program.jar(), dir).await().output().strip();
        awaitMarks(dir, "started", 1);

        cluster.kill(COORDINATOR);
        Files.createFile(dir.resolve("gate"));
        Thread.sleep(16_000);
        cluster.restart();
        cluster.knotwork("fetch", run, "--dir", dir.resolve("got")).await();

        assertThat(marks(dir, "started")).isOne();
    }
}
