package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A first answer's body can run twice at a time, as when a worker is paused. The call still has one value. */
class LateCopiesTest {
    @TempDir
    Path dir;

    @Test
    void theFirstSavedValueStandsAndTheOtherCopysProcessesEnd() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static long worker(String dir) throws Exception {
                    if (isFirst(dir)) {
                        var process = new ProcessBuilder("sh", "-c", "sleep 600 & echo $! >$0/child; wait", dir).start();
                        while (Probe.marks(dir, "child") == 0) work(20);
                        Probe.append(dir, "late", Probe.pid());
                        process.waitFor();
                    }
                    return ProcessHandle.current().pid();
                }

                public static void main(String[] args) throws Exception { System.out.print(worker(args[0])); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=2");
                Command run = cluster.knotwork("run", program.jar(), dir)) {
            awaitMarks(dir, "late", 1);
            String late = Files.readString(dir.resolve("late"));
            Command.start(Map.of(), "kill", "-STOP", late).await().output();
            String answer;
            try {
                answer = run.await().output();
            } finally {
                Command.start(Map.of(), "kill", "-CONT", late).await().output();
            }

            long child = Long.parseLong(Files.readString(dir.resolve("child")).strip());
            await().atMost(Command.LIMIT)
                    .until(() -> ProcessHandle.of(child)
                            .flatMap(it -> it.info().command())
                            .isEmpty());
            assertThat(cluster.run(program, dir)).isEqualTo(answer).isNotEqualTo(late);
        }
    }
}
