package dev.knotwork.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import dev.knotwork.cli.local.Jvm;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code inspect}, {@code replay}, {@code call --stream} and the Python module. */
class AnalystToolsTest {
    private static TestCluster cluster;
    private static Path jar;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators", "1", "--workers", "1", "--slots", "2");
        jar = UserProgram.named("Desk").jar();
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aFailedRunLeadsToTheCallWhereItBegan() throws Exception {
        String failure = cluster.knotwork("run", jar).await().err();
        assertThat(failure)
                .containsSubsequence(
                        "rate(int) with 37",
                        "knotwork.map(index 7)",
                        "Desk.total(Desk.java",
                        "knotwork.map(index 1)",
                        "Desk.main(Desk.java",
                        "knotwork replay " + jar)
                .containsOnlyOnce("Desk.total(Desk.java");
        String file = failure.strip().substring(failure.strip().lastIndexOf(' ') + 1);

        // The run's cluster may have been a temporary one, so the file must hold the large argument itself.
        try (TestCluster other = TestCluster.start("--coordinators", "1", "--workers", "1", "--slots", "1")) {
            Command.Result replay = other.knotwork("replay", jar, file).await();
            assertThat(replay.status()).isEqualTo(1);
            assertThat(replay.out())
                    .containsSubsequence(
                            "Desk.total(", "end of 89", "Desk.value(", "end of 37", "Desk.rate(int) with 37");
            assertThat(replay.err()).contains("no rate for 37", "at Desk.rate(Desk.java");
        }
        assertThat(cluster.knotwork("inspect", "--child", 7, jar, file).await().output())
                .contains("  0  Desk.rate(int) with 37 threw java.lang.IllegalArgumentException: no rate for 37");
        Files.delete(Path.of(file));
    }

    @Test
    void inspectListsChildrenInOrderUpToItsLimit(@TempDir Path dir) throws Exception {
        Path book = Files.writeString(
                dir.resolve("book.json"),
                "[{'id':3,'note':'a'},{'id':1,'note':'b'},{'id':2,'note':'c'}]".replace('\'', '"'));
        assertThat(cluster.knotwork("inspect", "--full", "--limit", 2, jar, "Desk.total", "@" + book)
                        .await()
                        .output())
                .containsSubsequence(
                        "] = 15\n", "  0  Desk.value(", "\"a\"} = 7\n", "  1  ", "\"b\"} = 3\n", "There are more")
                .doesNotContain("  2  ");
        assertThat(cluster.knotwork("inspect", "--child", 3, jar, "Desk.total", "@" + book)
                        .await()
                        .err())
                .contains("makes 3 calls, so it has no child 3");
    }

    @Test
    void inspectListsEveryCallOfAParallelStreamInOneOrder() throws Exception {
        String all = cluster.knotwork("inspect", "--limit", 3000, jar, "Desk.spread", 1000)
                .await()
                .output();
        assertThat(all.lines().skip(1).filter(line -> line.contains("Desk.rate")))
                .hasSize(1000);
        assertThat(cluster.knotwork("inspect", "--limit", 3, jar, "Desk.spread", 1000)
                        .await()
                        .output()
                        .lines()
                        .limit(4))
                .containsExactlyElementsOf(all.lines().limit(4).toList());
    }

    @Test
    void verifyComparesAnExceptionsFields() throws Exception {
        assertThat(cluster.knotwork("run", "--verify", jar, "steady").await().err())
                .contains("All agree");
        assertThat(cluster.knotwork("run", "--verify", jar, "drifting").await().err())
                .contains("is impure");
    }

    @Test
    void replayWaitsForADebugger() throws Exception {
        try (PortLease ports = PortLease.take()) {
            Command replay = cluster.knotwork("replay", "--debug", ports.first(), jar, "Desk.rate", 37);
            AttachingConnector socket = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                    .filter(connector -> connector.name().endsWith("SocketAttach"))
                    .findAny()
                    .orElseThrow();
            var where = socket.defaultArguments();
            where.get("hostname").setValue("127.0.0.1");
            where.get("port").setValue(String.valueOf(ports.first()));
            VirtualMachine jvm = Awaitility.await()
                    .atMost(Command.LIMIT)
                    .ignoreExceptions()
                    .until(() -> socket.attach(where), Objects::nonNull);
            jvm.eventQueue().remove();
            jvm.dispose();
            assertThat(replay.await().err())
                    .containsSubsequence("no rate for 37", "attach a debugger", "no rate for 37");
        }
    }

    @Test
    void aStreamAnswersEveryLineEvenAMalformedOne() throws Exception {
        Command stream = cluster.knotwork("call", "--stream", jar);
        try (OutputStream in = stream.process().getOutputStream()) {
            in.write("""
                    nonsense
                    {"id":"a","function":"Desk.rate","arguments":[1
                    {"arguments":[ 21 ],"function":"Desk.rate","id":7}
                    """.getBytes(UTF_8));
        }
        assertThat(stream.await().output().lines())
                .hasSize(4)
                .contains("{\"ready\":true}", "{\"id\":7,\"result\":42}")
                .anyMatch(line -> line.startsWith("{\"id\":null,\"error\"") && line.contains("A request is"))
                .anyMatch(line -> line.startsWith("{\"id\":\"a\",\"error\""));
    }

    @Test
    void thePythonModulePassesItsTests() throws Exception {
        Command.Result result = Command.start(
                        cluster.environment(), "python3", "-B", "../../python/test_knotwork.py", jar, Jvm.command())
                .await();
        assertThat(result.status()).as(result.err()).isZero();
        assertThat(result.err()).doesNotContain("Ran 0 tests");
    }
}
