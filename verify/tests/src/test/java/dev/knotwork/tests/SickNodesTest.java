package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes that limp, hang or are drained, and an address that is down. */
class SickNodesTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators=3", "--workers=0");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aLimpingLeaderIsNamedGivesUpItsLeadsAndComesBack() throws Exception {
        String leader = cluster.awaitStatus(_ -> true).controlLeader();
        String cycle = "while kill -STOP $0; do sleep 0.3; kill -CONT $0; read -t 0.015; (($? > 128)) || break; done";
        long pid = cluster.node(leader).process().orElseThrow().pid();
        try (Command limp = Command.start(Map.of(), "bash", "-c", cycle, pid)) {
            cluster.awaitStatus(status -> leadsNothing(leader, status) && has(status, leader, Status.Symptom.STOPPED));
            Snippets.release(limp);
            limp.await();
        }
        cluster.awaitStatus(status -> !has(status, leader, Status.Symptom.STOPPED));
    }

    @Test
    void aCallThatHangsOnOneWorkersMountEndsOnAnother(@TempDir Path sound, @TempDir Path hung) throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static String fixing(String dir) {
                    mark(dir, "begun");
                    mark("", "mount");
                    try { return Files.readString(Path.of("fixing")); }
                    catch (IOException e) { throw new UncheckedIOException(e); }
                }
                public static void main(String[] args) { System.out.println(fixing(args[0])); }
                """);
        Files.writeString(sound.resolve("fixing"), "3");
        Command.start(Map.of(), "mkfifo", hung.resolve("mount")).await().output();
        try (Command _ = worker("stuck", hung)) {
            Command run = cluster.knotwork("run", program.jar(), sound);
            Snippets.awaitMarks(sound, "begun", 1);
            try (Command other = worker("sound", sound)) {
                assertThat(run.await().output()).isEqualToIgnoringNewLines("3");

                assertThat(cluster.knotwork("drain", "sound").await().output()).startsWith("sound takes no more calls");
                assertThat(other.await().status()).isZero();
            }
        }
    }

    @Test
    void aDrainedCoordinatorLeadsNothingUntilThatIsUndone() throws Exception {
        String leader = cluster.awaitStatus(_ -> true).controlLeader();
        assertThat(cluster.knotwork("drain", leader).await().output()).startsWith(leader + " is empty.");
        cluster.awaitStatus(status -> leadsNothing(leader, status));
        assertThat(cluster.knotwork("status").await().output()).contains(leader + " has been drained by an operator.");

        cluster.knotwork("drain", "--undo", leader).await().output();
        cluster.awaitStatus(status -> !has(status, leader, Status.Symptom.DRAINED));
        assertThat(cluster.knotwork("drain", "nobody").await().err()).contains("No node named nobody");
    }

    @Test
    void aClientTriesEveryAddressOfAName(@TempDir Path dir) throws Exception {
        Path hosts = Files.writeString(dir.resolve("hosts"), "127.0.0.2 grid.test\n127.0.0.1 grid.test\n");
        Map<String, String> environment = new HashMap<>(cluster.environment());
        environment.put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hosts);
        String named =
                "--cluster=grid.test:" + cluster.local().addresses().getFirst().port();
        cluster.awaitStatus(_ -> true);

        assertThat(Command.knotwork(environment, "status", named).await().output())
                .contains("coordinator-1");
    }

    private static Command worker(String name, Path dir) throws IOException {
        return Command.start(
                cluster.environment(), "env", "-C", dir, Jvm.commandNamed("worker"), "--slots=2", "--name=" + name);
    }

    private static boolean leadsNothing(String node, Status status) {
        return !status.controlLeader().equals(node)
                && status.shards().stream()
                        .noneMatch(shard ->
                                shard.leader().isEmpty() || shard.leader().equals(node));
    }

    private static boolean has(Status status, String node, Status.Symptom symptom) {
        return status.sick().stream().anyMatch(sick -> sick.name().equals(node) && sick.symptom() == symptom);
    }
}
