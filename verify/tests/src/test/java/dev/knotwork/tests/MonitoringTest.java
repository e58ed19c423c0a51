package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** What an operator is told as nodes are lost and come back. */
class MonitoringTest {
    @Test
    void healthAndLogsFollowTheCluster() throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--hubs=1", "--workers=1", "--slots=1")) {
            assertThat(cluster.knotwork("health", "--wait", 60).await().output())
                    .isEqualTo("healthy\n");

            cluster.kill("worker-1");
            cluster.awaitStatus(status -> status.workers().isEmpty());
            Command.Result degraded = cluster.knotwork("health").await();
            assertThat(degraded.status()).isEqualTo(3);
            assertThat(degraded.out()).contains("degraded", "No worker");

            cluster.kill("coordinator-1");
            Command.Result unavailable = cluster.knotwork("health").await();
            assertThat(unavailable.status()).isEqualTo(1);
            assertThat(unavailable.out()).startsWith("unavailable");
            awaitLog(cluster, "Lost worker worker-1", "No link to coordinator", "No full set of leaders");

            Command waiting = cluster.knotwork("health", "--wait", 240);
            cluster.restart();
            assertThat(waiting.await().output()).isEqualTo("healthy\n");
            awaitLog(cluster, "There is a link to coordinator", "There is a full set of leaders again");
        }
    }

    private static void awaitLog(TestCluster cluster, String... lines) {
        Path log = Path.of(cluster.node("hub-1").log());
        await().atMost(Command.LIMIT)
                .untilAsserted(() -> assertThat(Files.readString(log)).contains(lines));
    }
}
