package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The accepted calls of a map that writes files go on in order when their client is killed. */
class OrphanedMapsTest extends OnSharedCluster {
    private static final String EXPORTS = """
            @Knot static int export(String dir, int i) {
                save(dir, "last", i);
                mark(dir, "begun");
                while (i == 2 && !Probe.exists(dir, "gone")) work(10);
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
        awaitMarks(dir, "begun", 3);
        client.process().toHandle().destroyForcibly();
        client.await();
        Files.createFile(dir.resolve("gone"));

        await().atMost(Duration.ofSeconds(10)).until(() -> Snippets.marks(dir, "begun") >= 8);
        assertThat(dir.resolve("last")).hasContent("7");
    }

    @Test
    void aMapThatOutgrowsItsClientsWindowEnds() throws Exception {
        Files.createFile(dir.resolve("gone"));

        assertThat(cluster.run(program(EXPORTS), dir, 1000)).isEqualTo("1000");
        assertThat(dir.resolve("last")).hasContent("999");
    }
}
