package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.protocol.Status;
import dev.knotwork.values.Key;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lost worker's calls go to others, and a worker that is only busy keeps its own. */
class LostWorkerTest {
    private static final boolean FULL = Boolean.getBoolean("knotwork.full");
    private static final int WORKERS = 4;
    private static final int GROUP = 250;
    private static final int CALLERS = FULL ? 50_000 : 2_000;

    /** Twice as long as a silent worker is waited for. */
    private static final int LONG_CALL_SECONDS = FULL ? 60 : 8;

    private static TestCluster cluster;
    private static UserProgram crowd;

    @TempDir
    Path dir;

    private record Start(long pid, long millis) {}

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start(
                "--coordinators",
                FULL ? "5" : "3",
                "--shards",
                "3",
                "--workers",
                "" + WORKERS,
                "--slots",
                "1",
                "--worker-heap",
                "1g");
        crowd = UserProgram.named("Crowd");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void replaceLostNodes() throws IOException {
        cluster.restart();
    }

    /** A frozen process looks to the others just as one that is cut off does: its links stay open, and say nothing. */
    @ParameterizedTest
    @CsvSource({"killed, false", "frozen, false", "killed, true", "frozen, true"})
    void aCallWithACrowdOfCallersRunsOnceMore(String fault, boolean withServers) throws Exception {
        assumeTrue(FULL || withServers == fault.equals("frozen"), "two of the four are enough by default");
        Files.createFile(dir.resolve("spread"));
        Command run = cluster.knotwork("run", crowd.jar(), dir, CALLERS / GROUP, 16, 0);
        await().atMost(Command.LIMIT)
                .until(() -> callers().mapToLong(File::length).sum() == CALLERS);
        String worker = nodeOf(awaitStart(0).pid());
        List<String> victims = new ArrayList<>(List.of(worker));
        if (withServers) {
            victims.addAll(hubAndShardLeaderOf(worker));
        }

        long struckAt = System.currentTimeMillis();
        if (fault.equals("killed")) {
            cluster.kill(victims.toArray(String[]::new));
        } else {
            for (String victim : victims) {
                cluster.pause(victim);
            }
        }
        Duration toReassign = Duration.ofMillis(awaitStart(1).millis() - struckAt);
        System.out.printf("%s %s: running again after %d ms%n", victims, fault, toReassign.toMillis());
        if (fault.equals("frozen")) {
            for (String victim : victims) {
                cluster.resume(victim);
            }
        }
        Files.createFile(dir.resolve("go"));

        assertThat(run.await().output()).isEqualTo(CALLERS + " callers got 1 value\n");
        assertThat(starts()).hasSize(2);
        assertThat(toReassign).isLessThanOrEqualTo(Duration.ofSeconds(10));
    }

    @Test
    void noWorkerIsTakenForDeadInALongCallOrWhileTenMegabytesGoToAll() throws Exception {
        long lostBefore = lossesLogged();
        Command run = cluster.knotwork("run", crowd.jar(), dir, 8, 10_000_000, LONG_CALL_SECONDS);
        await().atMost(Command.LIMIT).until(() -> callers().count() == WORKERS);
        Files.createFile(dir.resolve("spread"));
        await().atMost(Command.LIMIT)
                .until(() -> callers().mapToLong(File::length).sum() == 8 * GROUP);
        Files.createFile(dir.resolve("go"));

        assertThat(run.await().output()).isEqualTo(8 * GROUP + " callers got 1 value\n");
        assertThat(callers()).hasSize(WORKERS);
        assertThat(starts()).hasSize(1);
        assertThat(lossesLogged()).isEqualTo(lostBefore);
    }

    /** As many of the two as the cluster can lose. */
    private static List<String> hubAndShardLeaderOf(String worker) {
        Status status = cluster.awaitStatus(any -> any.stalled().stream().anyMatch(LostWorkerTest::isForShared));
        String key = status.stalled().stream()
                .filter(LostWorkerTest::isForShared)
                .findAny()
                .orElseThrow()
                .childKey();
        Key parsed = new Key(HexFormat.fromHexDigitsToLong(key, 0, 16), HexFormat.fromHexDigitsToLong(key, 16, 32));
        String leader =
                status.shards().get(parsed.shard(status.shards().size())).leader();
        Stream<String> hub = status.workers().stream()
                .filter(each -> each.name().equals(worker))
                .map(Status.Worker::hub);
        return Stream.concat(hub, Stream.of(leader))
                .distinct()
                .limit(status.coordinators().size() / 2)
                .toList();
    }

    private static boolean isForShared(Status.Stall stall) {
        return stall.child().contains("shared");
    }

    private static String nodeOf(long pid) {
        return cluster.local().nodes().stream()
                .filter(node -> Long.valueOf(pid).equals(node.pid()))
                .findAny()
                .orElseThrow()
                .name();
    }

    private static long lossesLogged() throws IOException {
        long losses = 0;
        for (LocalNode node : cluster.local().nodes()) {
            losses += Files.readAllLines(Path.of(node.log())).stream()
                    .filter(line -> line.matches(".*Lost worker worker-\\d+: .*"))
                    .count();
        }
        return losses;
    }

    /** A file for each process, with a byte for each caller that has started there. */
    private Stream<File> callers() {
        return Stream.of(Objects.requireNonNull(dir.toFile().listFiles((_, name) -> name.startsWith("callers"))));
    }

    private Start awaitStart(int number) {
        return await().atMost(Command.LIMIT)
                .until(this::starts, all -> all.size() > number)
                .get(number);
    }

    private List<Start> starts() throws IOException {
        Path file = dir.resolve("starts");
        return (Files.exists(file) ? Files.readAllLines(file) : List.<String>of())
                .stream()
                        .map(line -> line.split(" "))
                        .map(words -> new Start(Long.parseLong(words[0]), Long.parseLong(words[1])))
                        .toList();
    }
}
