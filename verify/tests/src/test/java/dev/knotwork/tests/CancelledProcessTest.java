package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CancelledProcessTest extends OnSharedCluster {
    @Test
    void aCancelKillsAProcessWhoseOutputIsBeingRead() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static int export(String dir) throws Exception {
                    String script = "echo $$ > $0/pid; printf x > $0/begun; while [ -d $0 ]; do sleep 1; done";
                    return new ProcessBuilder("sh", "-c", script, dir).start().getInputStream().readAllBytes().length;
                }
                public static void main(String[] args) throws Exception { System.out.print(export(args[0])); }
                """);
        try (Command cancelled = cluster.knotwork("run", program.jar(), dir)) {
            Snippets.awaitMarks(dir, "begun", 1);
            ProcessHandle export = ProcessHandle.of(
                            Long.parseLong(Files.readString(dir.resolve("pid")).strip()))
                    .orElseThrow();
            cancelled.process().toHandle().destroy();
            cancelled.await();
            assertThat(export.onExit()).succeedsWithin(Duration.ofMinutes(1));
        }
    }
}
