package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    @Test
    void runsAndLostNodesAreToldTrulyAcrossAChangeOfLeader(@TempDir Path dir) throws Exception {
        Path gate = dir.resolve("open");
        UserProgram program = UserProgram.ofSource("Naps", """
                import dev.knotwork.*;
                import java.util.stream.IntStream;

                public class Naps {
                    @Knot
                    static int nap(int i) {
                        do java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
                        while (i == 999 && !Probe.exists("%s", ""));
                        return 100 / (i + 1);
                    }

                    public static void main(String[] args) {
                        int from = Integer.parseInt(args[0]);
                        Knotwork.map(IntStream.range(from, from + Integer.parseInt(args[1])).boxed().toList(), i -> nap(i));
                    }
                }
                """.formatted(gate));
        try (TestCluster cluster = TestCluster.start("--coordinators=3", "--workers=2", "--slots=1")) {
            cluster.run(program, 0, 10);
            assertThat(cluster.knotwork("run", program.jar(), -1, 1).await().status())
                    .isOne();
            Command slow = cluster.knotwork("run", program.jar(), 100, 900);
            Status before = cluster.awaitStatus(status -> status.runs().stream().anyMatch(run -> run.seconds() > 7));

            cluster.kill("worker-2");
            cluster.awaitStatus(status -> !status.lostWorkers().isEmpty());
            assertThat(cluster.knotwork("health").await().out()).contains("two minutes: worker-2.");

            cluster.kill(before.controlLeader());
            Files.createFile(gate);
            slow.await().output();
            Status after = cluster.awaitStatus(status -> status.runs().isEmpty());
            assertThat(after.coordinators())
                    .filteredOn(node -> !node.up())
                    .extracting(Status.Coordinator::name)
                    .containsExactly(before.controlLeader());
            List<Status.Run> runs = Stream.of(cluster.query(Status.Run[].class, "runs"))
                    .sorted(Comparator.comparingLong(Status.Run::startedMillis))
                    .toList();
            assertThat(runs)
                    .extracting(Status.Run::name, Status.Run::state, Status.Run::finished)
                    .containsExactly(
                            tuple("app.jar 0 10", Status.State.FINISHED, 10L),
                            tuple("app.jar -1 1", Status.State.FAILED, 1L),
                            tuple("app.jar 100 900", Status.State.FINISHED, 900L));
            assertThat(runs.getLast().seconds())
                    .isGreaterThan(before.runs().getLast().seconds());
            assertThat(cluster.query(RunSummary.class, "run", runs.getFirst().id())
                            .executions())
                    .isEqualTo(10);

            Status.Coordinator next = after.coordinators().stream()
                    .filter(Status.Coordinator::up)
                    .findFirst()
                    .orElseThrow();
            cluster.kill(next.name());
            assertThat(cluster.knotwork("health").await().out())
                    .contains("unavailable", "Down or out of reach", next.address());
        }
    }

    private static void awaitLog(TestCluster cluster, String... lines) {
        Path log = Path.of(cluster.node("hub-1").log());
        await().atMost(Command.LIMIT)
                .untilAsserted(() -> assertThat(Files.readString(log)).contains(lines));
    }
}
