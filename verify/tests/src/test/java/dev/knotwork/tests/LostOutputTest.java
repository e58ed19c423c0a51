package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Standard output is a full disk, or a pipe whose reader has gone. */
class LostOutputTest {
    private static TestCluster cluster;
    private static UserProgram program;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators=1", "--workers=1");
        program = UserProgram.ofSource("Report", """
                public class Report {
                    @dev.knotwork.Knot
                    static int value(int item) { return item * 10; }

                    public static void main(String[] args) {
                        while (!System.out.checkError()) System.out.println(value(1));
                        System.exit(74);
                    }
                }
                """);
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aCommandWhoseResultsAreLostFails() throws Exception {
        String requests = "yes '{\"function\":\"Report.value\",\"arguments\":[1]}' | \"$@\" >/dev/full";
        for (Command.Result result : List.of(
                shell("\"$@\" >/dev/full", "call", program.jar(), "Report.value", 1),
                shell("\"$@\" >/dev/full", "inspect", program.jar(), "Report.value", 1),
                shell("\"$@\" >/dev/full", "runs", "--json"),
                shell(requests, "call", "--stream", program.jar()))) {
            assertThat(result.status()).as(result.err()).isEqualTo(1);
            assertThat(result.err()).contains("Cannot write to standard output");
        }
    }

    @Test
    void aProgramLearnsOfItAsInPlainJava() throws Exception {
        assertThat(shell("\"$@\" >/dev/full", "run", program.jar()).status()).isEqualTo(74);
        assertThat(shell("set -o pipefail; \"$@\" | head -n 1", "run", program.jar())
                        .status())
                .isEqualTo(74);
    }

    private static Command.Result shell(String script, String command, Object... arguments) throws Exception {
        return Command.start(cluster.environment(), "bash", "-c", script, "bash", Jvm.commandNamed(command), arguments)
                .await();
    }
}
