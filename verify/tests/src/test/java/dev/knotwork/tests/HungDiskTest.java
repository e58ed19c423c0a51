package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker whose temporary disk really is frozen. Mounting one takes root. */
@Tag("heavy")
class HungDiskTest {
    @Test
    void aSubmittedRunLeavesItAndHealthSaysSo(@TempDir Path dir) throws Exception {
        Path disk = Files.createDirectory(dir.resolve("disk"));
        Path image = dir.resolve("image");
        assumeTrue(
                tool("sh", "-c", "mkfs.ext4 -q $0 200M && mount -o loop $0 $1", image, disk)
                                .status()
                        == 0,
                "cannot mount");
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=1")) {
            UserProgram program = Snippets.program("public static void main(String[] args) { System.out.println(7); }");
            cluster.kill("worker-1");
            Map<String, String> variables = new HashMap<>(cluster.environment());
            variables.put("_JAVA_OPTIONS", "-Djava.io.tmpdir=" + disk);
            try (Command _ = Command.knotwork(variables, "worker", "--name=frozen", "--slots=1")) {
                cluster.awaitStatus(status ->
                        status.workers().stream().anyMatch(it -> it.name().equals("frozen")));
                tool("fsfreeze", "--freeze", disk).output();
                try {
                    String run = cluster.knotwork("submit", program.jar())
                            .await()
                            .output()
                            .strip();
                    await().atMost(Command.LIMIT)
                            .pollInterval(Duration.ofSeconds(2))
                            .until(() ->
                                    cluster.knotwork("health").await().out().contains(disk + " hangs"));
                    cluster.restart();

                    assertThat(cluster.knotwork("fetch", run, "--dir", dir.resolve("got"))
                                    .await()
                                    .output())
                            .isEqualTo("7\n");
                } finally {
                    tool("fsfreeze", "--unfreeze", disk);
                }
            }
        } finally {
            tool("umount", "--lazy", disk);
        }
    }

    private static Command.Result tool(Object... words) throws Exception {
        return Command.start(Map.of(), words).await();
    }
}
