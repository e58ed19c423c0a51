package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.protocol.Status;
import dev.knotwork.replication.folder.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

    @Test
    void anEmptyCoordinatorWhoseGuessIsOutvotedChoosesAgain() throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators=3", "--shards=2", "--workers=1", "--slots=1")) {
            for (String name : List.of("coordinator-1", "coordinator-2", "coordinator-3")) {
                cluster.wipe(name);
            }
            Path dir = Path.of(cluster.node("coordinator-3").dir());
            start(cluster, cluster.node("coordinator-3"), dir);
            await().atMost(Command.LIMIT)
                    .until(() -> DataFolder.recordedGroups(dir).contains("shard-2"));

            for (String name : List.of("coordinator-1", "coordinator-2")) {
                LocalNode node = cluster.node(name);
                cluster.knotwork("coordinator", "--dir=" + node.dir(), "--listen=" + node.address(), "--shards=2");
            }

            await().atMost(Command.LIMIT).until(() -> DataFolder.hasJoined(dir));
            assertThat(DataFolder.recordedGroups(dir)).contains("shard-1").doesNotContain("shard-2");
        }
    }

    @Test
    void emptyCoordinatorsThatStartFirstGiveWayToARestoredOne() throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators=3", "--shards=2", "--workers=1", "--slots=1")) {
            cluster.stop("coordinator-1").join();
            cluster.wipe("coordinator-2");
            cluster.wipe("coordinator-3");

            for (String name : List.of("coordinator-2", "coordinator-3", "coordinator-1")) {
                LocalNode node = cluster.node(name);
                start(cluster, node, node.dir());
                await().atMost(Command.LIMIT).until(() -> Files.exists(Path.of(node.dir(), "shard-1")));
            }
            cluster.awaitStatus(Status::held);
            cluster.knotwork("accept-loss").await().output();

            assertThat(cluster.awaitStatus(status -> status.shards().stream()
                                    .noneMatch(shard -> shard.leader().isEmpty()))
                            .shards())
                    .hasSize(2);
        }
    }
}
