package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new leader cannot vouch for a call's files, so the call runs again. */
class WriterOutagesTest {
    @Test
    void aWriterOutlastsAnyNumberOfRestarts(@TempDir Path dir) throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static int report(String dir) {
                    save(dir, "report", 42);
                    mark(dir, "begun");
                    while (Probe.marks(dir, "restarts") < Probe.marks(dir, "begun")) work(20);
                    return 42;
                }
                public static void main(String[] args) { System.out.print(report(args[0])); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1");
                Command run = cluster.knotwork("run", program.jar(), dir)) {
            for (int restart = 1; restart <= 3; restart++) {
                awaitMarks(dir, "begun", restart);
                cluster.kill("coordinator-1");
                cluster.restart();
                Files.writeString(dir.resolve("restarts"), "x".repeat(restart < 3 ? restart : 100));
            }

            assertThat(run.await().output()).isEqualTo("42");
        }
    }
}
