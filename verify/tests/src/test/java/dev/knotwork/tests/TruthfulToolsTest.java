package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.client.SaltLease;
import dev.knotwork.protocol.Address;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What scripts act on is so, and a command touches only the cluster that it is given. */
class TruthfulToolsTest {
    private static final Duration SOON = Duration.ofMinutes(1);

    @TempDir
    Path dir;

    @Test
    void aCoordinatorThatTheLeadersCannotReachIsNotHealthy() throws Exception {
        try (TestCluster cluster = start(3);
                PortLease hidden = PortLease.take()) {
            LocalNode third = cluster.node("coordinator-3");
            int port = Address.parse(third.address()).port();
            cluster.kill(third.name());
            try (var _ = new Forwarder(port, hidden.first())) {
                try (var _ = new Forwarder(port + 1, hidden.first() + 1)) {
                    cluster.knotwork(
                            "coordinator",
                            "--name=" + third.name(),
                            "--dir=" + third.dir(),
                            "--shards=1",
                            "--listen=127.0.0.1:" + hidden.first(),
                            "--advertise=" + third.address());
                    cluster.knotwork("health", "--wait=240").await().output();
                }

                await().atMost(SOON)
                        .untilAsserted(() -> assertThat(
                                        cluster.knotwork("health").await().out())
                                .startsWith("degraded")
                                .containsPattern("coordinator-3 .* replication port"));
            }
        }
    }

    @Test
    void aCallerIsToldThatThereIsNoWorker() throws Exception {
        UserProgram program = program("""
                @Knot static int step(String dir, int i) { mark(dir, "step"); work(100); return i; }

                public static void main(String[] args) {
                    int last = 0;
                    while (true) last = step(args[0], last + 1);
                }
                """);
        try (TestCluster cluster = start(1)) {
            Command run = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "step", 2);

            cluster.kill("worker-1");

            await().atMost(SOON).untilAsserted(() -> assertThat(run.errSoFar()).contains("No worker"));
        }
    }

    @Test
    void aStreamThatHasBegunIsToldThatTheClusterIsLost() throws Exception {
        UserProgram program = program("""
                @Knot static int twice(int i) { return 2 * i; }

                public static void main(String[] args) {}
                """);
        try (TestCluster cluster = start(1)) {
            Command stream = cluster.knotwork("call", "--stream", program.jar());
            BufferedWriter requests = stream.process().outputWriter(UTF_8);
            requests.append("{\"id\":1,\"function\":\"Main.twice\",\"arguments\":[1]}\n")
                    .flush();
            await().atMost(Command.LIMIT).until(() -> stream.outSoFar().contains("\"result\":2"));
            cluster.kill("coordinator-1");
            Thread.sleep(SaltLease.LAPSES_WITHIN);

            requests.append("{\"id\":2,\"function\":\"Main.twice\",\"arguments\":[2]}\n")
                    .flush();

            await().atMost(SOON)
                    .untilAsserted(() -> assertThat(stream.outSoFar()).contains("not accepted"));
        }
    }

    @Test
    void downStopsTheNodesOfARenamedFolderAndNotThoseOfACopy() throws Exception {
        try (TestCluster cluster = start(1)) {
            Path folder = cluster.local().dir();
            LocalNode node = cluster.node("coordinator-1");
            Files.copy(folder.resolve("cluster.json"), dir.resolve("cluster.json"));

            cluster.knotwork("down", "--dir", dir).await();
            assertThat(node.process()).isPresent();

            cluster.pause(node.name()); // It would make its old folder again.
            Path renamed = Files.move(folder, dir.resolve("renamed"));
            try {
                Command.knotwork(Map.of(), "down", "--dir", renamed).await().output();
            } finally {
                Files.move(renamed, folder);
            }
            assertThat(node.process()).isEmpty();
        }
    }

    /** Pipes in the place of two files hold {@code up} between starting a node and listing it. */
    @Test
    void anUpThatIsKilledLeavesNoNodeThatDownMisses() throws Exception {
        Path log = Files.createDirectory(dir.resolve("logs")).resolve("coordinator-1.log");
        Command.start(Map.of(), "mkfifo", log).await().output();
        String mark = "-Dknotwork.node=" + dir.toRealPath().resolve("coordinator-1");
        try (PortLease ports = PortLease.take();
                Command up = Command.knotwork(
                        Map.of(),
                        "up",
                        "--dir",
                        dir,
                        "--coordinators=1",
                        "--workers=1",
                        "--base-port=" + ports.first())) {
            await().atMost(Command.LIMIT).until(() -> Files.exists(dir.resolve("cluster.json")));
            Command.start(Map.of(), "mkfifo", dir.resolve("cluster.json.new"))
                    .await()
                    .output();
            try (Command output = Command.start(Map.of(), "cat", log)) {
                ProcessHandle node = await().atMost(Command.LIMIT)
                        .until(() -> childWith(up, mark), Optional::isPresent)
                        .orElseThrow();
                try {
                    up.process().destroyForcibly().waitFor();

                    Command.knotwork(Map.of(), "down", "--dir", dir).await().output();

                    // The log ends when its last writer does.
                    output.await(SOON.multipliedBy(2));
                } finally {
                    node.destroyForcibly();
                }
            }
        }
    }

    private static Optional<ProcessHandle> childWith(Command parent, String argument) {
        for (ProcessHandle child : parent.process().children().toList()) {
            try {
                if (Files.readString(Path.of("/proc/" + child.pid(), "cmdline")).contains(argument)) {
                    return Optional.of(child);
                }
            } catch (IOException gone) {
                return Optional.empty();
            }
        }
        return Optional.empty();
    }

    private static TestCluster start(int coordinators) throws IOException {
        return TestCluster.start("--coordinators=" + coordinators, "--shards=1", "--workers=1", "--slots=1");
    }
}
