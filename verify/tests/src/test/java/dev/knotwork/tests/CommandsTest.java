package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.knotwork.cli.local.LocalCluster;
import dev.knotwork.cli.local.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands that start, show and stop a cluster, as an operator types them. */
class CommandsTest {
    @TempDir
    Path temp;

    @Test
    void upStartsJustTheNodesThatAreDownAndDownLeavesTheData() throws Exception {
        Path dir = temp.resolve("my cluster");
        try (PortLease ports = PortLease.take();
                LocalCluster cluster = LocalCluster.in(dir)) {
            String exports = knotwork(
                            "up",
                            "--dir",
                            dir,
                            "--base-port",
                            ports.first(),
                            "--coordinators=3",
                            "--hubs=1",
                            "--workers=2")
                    .output();

            JsonNode file = Command.JSON.readTree(dir.resolve("cluster.json").toFile());
            String address = file.required("address").asText();
            String credentials = file.required("credentials").asText();
            assertThat(exports.lines())
                    .containsExactly(
                            "export KNOTWORK_CLUSTER=" + address, "export KNOTWORK_CREDENTIALS='" + credentials + "'");
            assertThat(file.required("nodes").findValuesAsText("role"))
                    .containsExactly("coordinator", "coordinator", "coordinator", "hub", "worker", "worker");
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir)))
                    .isEqualTo("rwx------");

            List<LocalNode> before = cluster.nodes();
            List<LocalNode> lost = List.of(before.get(1), before.getLast());
            for (LocalNode node : lost) {
                node.process().orElseThrow().destroyForcibly();
                await().atMost(Command.LIMIT).until(() -> node.process().isEmpty());
                Command.start(Map.of(), "rm", "-r", node.dir()).await().output();
            }
            knotwork("up", "--dir", dir).output();

            assertThat(before)
                    .filteredOn(node -> !cluster.nodes().contains(node))
                    .isEqualTo(lost);
            Map<String, String> shell = Map.of("KNOTWORK_CLUSTER", address, "KNOTWORK_CREDENTIALS", credentials);
            assertThat(Command.knotwork(shell, "status").await().output())
                    .contains(before.stream().map(LocalNode::name).toList());
            assertThat(Command.knotwork(shell, "status", "--json")
                            .await()
                            .json()
                            .required("workers"))
                    .hasSize(2);

            Command.start(Map.of(), "kill", "-STOP", before.getFirst().pid())
                    .await()
                    .output();
            knotwork("up", "--dir", dir).output();
            assertThat(cluster.nodes()).as("a paused node is left alone").startsWith(before.getFirst());

            knotwork("down", "--dir", dir).output();

            assertThat(cluster.nodes()).allMatch(node -> node.process().isEmpty());
            assertThat(Path.of(before.getFirst().dir())).isNotEmptyDirectory();
        }
    }

    @Test
    void aTemporaryClusterGoesWithAParentThatIsKilled() throws Exception {
        List<ProcessHandle> children;
        // The run would take hours, so it cannot end before it is killed.
        try (Command stress = Command.knotwork(
                Map.of("JAVA_TOOL_OPTIONS", "-Djava.io.tmpdir=" + temp),
                "stress",
                "--workers=1",
                "--coordinators=1",
                "--scenarios=10",
                "--cost=100000")) {
            children = await().atMost(Command.LIMIT)
                    .until(() -> stress.process().children().toList(), started -> started.size() == 3);
            assertThat(temp).isNotEmptyDirectory();
        }

        await().atMost(Command.LIMIT)
                .until(() -> children.stream()
                        .allMatch(child -> child.info().command().isEmpty()));
        try (Stream<Path> left = Files.list(temp)) {
            assertThat(left).noneMatch(path -> path.getFileName().toString().startsWith("knotwork-"));
        }
    }

    @Test
    void aClusterStartsAtASiteThatKeepsSignalsFromItsJvms() throws Exception {
        Command stress = Command.knotwork(
                Map.of("JAVA_TOOL_OPTIONS", "-Xrs"),
                "stress",
                "--workers=1",
                "--coordinators=1",
                "--portfolios=10",
                "--scenarios=2");

        assertThat(stress.await().output()).contains(", correct");
    }

    @Test
    void aPortInUseIsNamedAndNothingStarts() throws Exception {
        try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String port = "" + taken.getLocalPort();

            assertRefused(knotwork("up", "--dir", temp, "--coordinators=1", "--base-port", port), port);
        }
        assertThat(temp.resolve("cluster.json")).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            status                                                | set KNOTWORK_CLUSTER
            status --cluster nowhere                              | 'nowhere' is not an address
            down --dir DIR                                        | There is no cluster in
            up --dir DIR --slots 0                                | --slots must be from 1
            up --dir DIR --worker-heap lots                       | Write one such as 256m
            up --dir DIR --base-port 65535                        | --base-port must be from 1
            up --dir DIR --worker 2                               | Possible solutions: --workers
            """)
    void aMistakeGetsAdviceAndNoStackTrace(String typed, String advice) throws Exception {
        assertRefused(
                knotwork(Stream.of(typed.split(" "))
                        .map(word -> word.equals("DIR") ? temp : word)
                        .toArray()),
                advice);
    }

    private static Command.Result knotwork(Object... arguments) throws IOException, InterruptedException {
        return Command.knotwork(Map.of(), arguments).await();
    }

    private static void assertRefused(Command.Result result, String advice) {
        assertThat(result.status()).isNotZero();
        assertThat(result.out()).isEmpty();
        assertThat(result.err()).startsWith("knotwork: ").contains(advice).doesNotContain("\tat ");
    }
}
