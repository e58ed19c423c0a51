package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardsLeftOutTest {
    @Test
    void aCoordinatorTakesTheNumberFromItsFolderOrElseFromItsPeers(@TempDir Path empty) throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators=3", "--shards=2", "--workers=1", "--slots=1")) {
            LocalNode second = cluster.node("coordinator-2");
            LocalNode third = cluster.node("coordinator-3");
            cluster.kill(second.name());
            start(cluster, second, second.dir());
            cluster.knotwork("health", "--wait=240").await().output();

            cluster.kill(third.name());
            start(cluster, third, empty);
            cluster.knotwork("health", "--wait=240").await().output();

            assertThat(empty.resolve("shard-1")).isDirectory();
            assertThat(empty.resolve("shard-2")).doesNotExist();
        }
    }

    private static void start(TestCluster cluster, LocalNode node, Object dir) throws IOException {
        cluster.knotwork("coordinator", "--dir=" + dir, "--listen=" + node.address());
    }
}
