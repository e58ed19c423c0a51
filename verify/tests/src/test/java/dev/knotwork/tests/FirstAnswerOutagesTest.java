package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A first answer that is being computed when its leader goes is still given. */
class FirstAnswerOutagesTest {
    @Test
    void aCallOutlastsAnyNumberOfRestarts(@TempDir Path dir) throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static int report(String dir) {
                    mark(dir, "begun");
                    Probe.await(dir, "open");
                    return 42;
                }
                public static void main(String[] args) { System.out.print(report(args[0])); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1");
                Command run = cluster.knotwork("run", program.jar(), dir)) {
            awaitMarks(dir, "begun", 1);
            for (int restart = 1; restart <= 3; restart++) {
                cluster.kill("coordinator-1");
                cluster.restart();
                cluster.awaitStatus(status -> status.workers().size() == 1);
            }
            Files.createFile(dir.resolve("open"));

            assertThat(run.await().output()).isEqualTo("42");
        }
    }
}
