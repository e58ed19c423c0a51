package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the page's server tells of real coordinators, whose clocks all differ, and of which one has a small disk. */
@Tag("heavy")
class UnevenCoordinatorsTest {
    private static final String AHEAD = "coordinator-1";
    private static final String BEHIND = "coordinator-2";
    private static final String SMALL_DISK = "coordinator-3";
    private static final long DISK_BYTES = 512L << 20;
    private static final Duration DAY = Duration.ofDays(1);

    @TempDir
    Path dir;

    private URI page;

    record Health(String level, List<String> problems) {}

    record Overview(Health health, long millis, Status status, List<Status.Run> runs) {}

    @Test
    void thePageStaysTrueAsTheyFail() throws Exception {
        Map<String, String> monthAhead = WrongClockTest.clockOffBy("+30d");
        Map<String, String> monthBehind = WrongClockTest.clockOffBy("-30d");
        try (TestCluster cluster = TestCluster.start("--coordinators=3", "--shards=1", "--workers=2", "--slots=1");
                PortLease ports = PortLease.take()) {
            cluster.wipe(SMALL_DISK);
            Path disk = Files.createDirectories(Path.of(cluster.node(SMALL_DISK).dir()));
            assumeTrue(succeeds("mount", "-t", "tmpfs", "-o", "size=" + DISK_BYTES, "tmpfs", disk), "cannot mount");
            try {
                cluster.restart();
                cluster.restartWith(AHEAD, monthAhead);
                cluster.restartWith(BEHIND, monthBehind);
                watch(cluster, ports.first());
            } finally {
                succeeds("umount", "--lazy", disk);
            }
        }
    }

    private void watch(TestCluster cluster, int port) throws Exception {
        Command web = cluster.knotwork("web", "--listen", "127.0.0.1:" + port);
        page = URI.create(await().atMost(Command.LIMIT)
                .until(web::outSoFar, text -> text.contains("http") && text.endsWith("\n"))
                .replaceFirst("(?s).*(http\\S+).*", "$1"));
        awaitPage(seen -> {
            assertThat(seen.status.workers()).hasSize(2);
            assertThat(seen.health.problems)
                    .anyMatch(it -> it.startsWith(AHEAD) && it.contains("minutes ahead"))
                    .anyMatch(it -> it.startsWith(BEHIND) && it.contains("minutes behind"));
            assertThat(seen.status.coordinators()).allMatch(node -> node.up() && !node.catchingUp());
            assertThat(seen.status.coordinators())
                    .filteredOn(node -> node.totalDiskBytes() == DISK_BYTES)
                    .extracting(Status.Coordinator::name)
                    .containsExactly(SMALL_DISK);
        });
        Command run = cluster.knotwork("run", program("""
                @Knot static int step(int n) { return n; }

                public static void main(String[] args) throws IOException {
                    step(1);
                    mark(args[0], "called");
                    step(System.in.read());
                }
                """).jar(), dir);
        awaitMarks(dir, "called", 1);
        String leader = cluster.awaitStatus(_ -> true).controlLeader();

        cluster.kill("worker-1", leader);

        awaitPage(seen -> {
            assertThat(seen.status.controlLeader()).isNotEqualTo(leader);
            assertThat(seen.status.lostWorkers())
                    .extracting(Status.LostWorker::name)
                    .containsExactly("worker-1");
        });
        Snippets.release(run);
        run.await().output();
        awaitPage(seen -> assertThat(seen.runs).singleElement().satisfies(ended -> {
            assertThat(ended.state()).isEqualTo(Status.State.FINISHED);
            assertThat(ended.finished()).isBetween(2L, 3L); // One may be sent early, and again.
            assertThat(Duration.ofMillis(seen.millis - ended.startedMillis()).abs())
                    .isLessThan(DAY);
            assertThat(ended.seconds()).isPositive().isLessThan((double) DAY.toSeconds());
        }));

        List<String> others = Stream.of(AHEAD, BEHIND, SMALL_DISK)
                .filter(name -> !name.equals(leader))
                .toList();
        cluster.kill(others.getFirst());

        awaitPage(seen -> {
            assertThat(seen.status).isNull();
            assertThat(seen.health.problems.getFirst())
                    .contains(leader, others.getFirst())
                    .doesNotContain(others.getLast());
        });
    }

    private void awaitPage(Consumer<Overview> check) {
        HttpRequest request = HttpRequest.newBuilder(page.resolve("overview")).build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            await().atMost(Command.LIMIT)
                    .pollInterval(Duration.ofMillis(500))
                    .ignoreExceptions()
                    .untilAsserted(() -> check.accept(Command.JSON.readValue(
                            http.send(request, HttpResponse.BodyHandlers.ofString())
                                    .body(),
                            Overview.class)));
        }
    }

    private static boolean succeeds(Object... words) throws IOException, InterruptedException {
        return Command.start(Map.of(), words).await().status() == 0;
    }
}
