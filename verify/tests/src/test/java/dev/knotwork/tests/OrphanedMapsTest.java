package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.protocol.Status;
import java.nio.file.Files;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The accepted calls of a map go on when their client is killed. */
class OrphanedMapsTest extends OnSharedCluster {
    private static final String EXPORTS = """
            @Knot static int export(String dir, int i) {
                mark(dir, "item" + i);
                mark(dir, "begun");
                if (i >= 2) Probe.await(dir, "gone");
                return i;
            }

            public static void main(String[] args) {
                String dir = args[0];
                System.out.print(Knotwork.map(upTo(Integer.parseInt(args[1])), i -> export(dir, i)).size());
            }
            """;

    @Test
    void inMain() throws Exception {
        killAndExpectTheRest(cluster.knotwork("run", program(EXPORTS).jar(), dir, 8));
    }

    @Test
    void inAGroupAsPythonSendsIt() throws Exception {
        Command server = cluster.knotwork("call", "--stream", program(EXPORTS).jar());
        var requests = server.process().outputWriter();
        for (int i = 0; i < 8; i++) {
            requests.write("{\"id\":%d,\"group\":\"g\",\"function\":\"Main.export\",\"arguments\":[\"%s\",%d]}\n"
                    .formatted(i, dir, i));
        }
        requests.flush();

        killAndExpectTheRest(server);
    }

    private void killAndExpectTheRest(Command client) throws Exception {
        // Two calls have ended, four hold the slots, and two wait.
        awaitMarks(dir, "begun", 6);
        cluster.awaitStatus(status ->
                status.runs().stream().anyMatch(run -> run.state() == Status.State.RUNNING && run.accepted() == 8));
        client.process().toHandle().destroyForcibly();
        client.await();
        Files.createFile(dir.resolve("gone"));

        await().atMost(Duration.ofSeconds(10))
                .until(() -> IntStream.range(0, 8).allMatch(i -> Snippets.marks(dir, "item" + i) > 0));
    }

    @Test
    void aMapOfCallsInTurnThatOutgrowsItsClientsWindowEnds() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static int size(String dir, int i) { return (int) new File(dir, "rates").length(); }

                public static void main(String[] args) { System.out.print(sum(Knotwork.map(upTo(1000), i -> size(args[0], i)))); }
                """);
        Files.writeString(dir.resolve("rates"), "1");

        assertThat(cluster.run(program, dir)).isEqualTo("1000");
    }
}
