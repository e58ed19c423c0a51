package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.client.SaltLease;
import java.io.BufferedWriter;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A group of {@code call --stream} is what Python's {@code map} sends. */
class StreamOutageTest {
    @Test
    void aGroupThatHasBegunWaitsOutAnOutageAndANewOneDoesNot() throws Exception {
        UserProgram program = program("@Knot static int twice(int i) { return 2 * i; }");
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=1")) {
            Command stream = cluster.knotwork("call", "--stream", program.jar());
            BufferedWriter requests = stream.process().outputWriter(UTF_8);
            ask(requests, 1, "begun");
            assertThat(answer(stream, 1)).contains("\"result\":2");
            cluster.kill("coordinator-1");
            Thread.sleep(SaltLease.LAPSES_WITHIN);

            ask(requests, 2, "begun");
            ask(requests, 3, "new");
            assertThat(answer(stream, 3)).contains("not accepted");
            cluster.restart();

            assertThat(answer(stream, 2)).contains("\"result\":4");
        }
    }

    private static void ask(BufferedWriter requests, int id, String group) throws IOException {
        requests.append("{\"id\":%d,\"group\":\"%s\",\"function\":\"Main.twice\",\"arguments\":[%d]}\n"
                        .formatted(id, group, id))
                .flush();
    }

    private static String answer(Command stream, int id) {
        return await().atMost(Command.LIMIT)
                .until(
                        () -> stream.outSoFar()
                                .lines()
                                .filter(line -> line.startsWith("{\"id\":" + id + ",") && line.endsWith("}"))
                                .findAny(),
                        line -> line.isPresent())
                .orElseThrow();
    }
}
