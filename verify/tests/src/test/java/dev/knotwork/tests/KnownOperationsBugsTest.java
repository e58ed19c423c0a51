package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.marks;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of restores, the audit record and submitted runs. */
@Tag("heavy")
class KnownOperationsBugsTest {
    private static final String COORDINATOR = "coordinator-1";

    private TestCluster cluster;

    @TempDir
    Path dir;

    @BeforeEach
    void start() throws Exception {
        cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=2");
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    @KnownBug("11.7")
    void aRestoreDoesNotBringBackADroppedResultUnasked() throws Exception {
        UserProgram program = drawing();
        String dropped = cluster.run(program);

        restoreFromBefore("drop", "Main.draw");

        String served = cluster.knotwork("run", program.jar()).await().out();
        shows(() -> assertThat(served).isNotEqualTo(dropped));
    }

    @Test
    @KnownBug("13.2")
    void norARevokedUser() throws Exception {
        Map<String, String> asAnn = new HashMap<>(cluster.environment());
        Path secrets = Path.of(asAnn.get("KNOTWORK_CREDENTIALS"));
        cluster.knotwork("credentials", "--dir", secrets, "--user", "ann")
                .await()
                .output();
        asAnn.put("KNOTWORK_CREDENTIALS", secrets.resolve("users/ann").toString());
        Path jar = drawing().jar();
        Command.knotwork(asAnn, "run", jar).await().output();

        restoreFromBefore("revoke", "ann");

        int status = Command.knotwork(asAnn, "run", jar).await().status();
        shows(() -> assertThat(status).isNotZero());
    }

    @Test
    void aMainThatEndsWithItsOwnStatusDuringAnOutageDoesNotRunAgain() throws Exception {
        UserProgram program = Snippets.program(Snippets.signals(), """
                public static void main(String[] args) {
                    mark(args[0], "started");
                    while (!signals.Signals.isGiven(args[0] + "/gate")) work(20);
                    System.exit(3);
                }
                """);
        String run =
                cluster.knotwork("submit", program.jar(), dir).await().output().strip();
        awaitMarks(dir, "started", 1);

        cluster.kill(COORDINATOR);
        Files.createFile(dir.resolve("gate"));
        Thread.sleep(16_000);
        cluster.restart();
        cluster.knotwork("fetch", run, "--dir", dir.resolve("got")).await();

        assertThat(marks(dir, "started")).isOne();
    }

    private static UserProgram drawing() throws Exception {
        return Snippets.program("""
                @Knot static long draw() { return new Random().nextLong(); }

                public static void main(String[] args) { System.out.println(draw()); }
                """);
    }

    private void restoreFromBefore(Object... order) throws Exception {
        Path folder = Path.of(cluster.node(COORDINATOR).dir());
        cluster.stop(COORDINATOR).join();
        Command.start(Map.of(), "cp", "-a", folder, dir.resolve("backup"))
                .await()
                .output();
        cluster.restart();
        cluster.knotwork(order).await().output();
        cluster.killAll();
        cluster.wipe(COORDINATOR);
        Command.start(Map.of(), "cp", "-a", dir.resolve("backup"), folder)
                .await()
                .output();
        cluster.restart();
    }
}
