package dev.knotwork.tests;

import static dev.knotwork.tests.HandCluster.THIS_BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.net.Rotation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a scheduler or a monitor learns of real nodes. */
class SupervisedNodesTest {
    private static final List<String> NODES = List.of("hub-1", "worker-1", "coordinator-1");

    @TempDir
    Path dir;

    @Test
    void nodesAreReadyOnlyWithTheirClusterAndReportTheCertificatesThatTheyHaveNow() throws Exception {
        try (HandCluster cluster = new HandCluster(dir, 3)) {
            for (String node : NODES) {
                cluster.start(node, THIS_BUILD, "--probe-file=" + dir.resolve(node));
                awaitState(node, "waiting");
            }
            cluster.start("coordinator-2", THIS_BUILD);
            cluster.start("coordinator-3", THIS_BUILD);
            NODES.forEach(node -> awaitState(node, "ready"));

            Rotation.take(cluster.secrets, Rotation.Step.TRUST);
            cluster.awaitStatus(status -> status.nodes().stream()
                            .filter(node -> node.certificate().trusted().size() == 2)
                            .count()
                    == 5);

            cluster.kill("coordinator-2");
            cluster.kill("coordinator-3");
            awaitState("coordinator-1", "waiting");
        }
    }

    private void awaitState(String node, String state) {
        await().atMost(Command.LIMIT)
                .ignoreExceptions()
                .untilAsserted(
                        () -> assertThat(Files.readString(dir.resolve(node))).matches("\\d+ " + state + "\n"));
    }
}
