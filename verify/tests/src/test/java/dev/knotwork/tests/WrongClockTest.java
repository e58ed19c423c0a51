package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.protocol.Status;
import dev.knotwork.web.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node has a wrong clock: a worker, or the one shard's leader, whose two peers have right ones. */
@Tag("heavy")
class WrongClockTest {
    private static final String WRONG = "coordinator-1";

    static final class Functions {
        @Knot
        static int twice(int number) {
            return 2 * number;
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"+30d", "-30d"})
    void resultsAreForgottenByTheirTrueAge(String error) throws Exception {
        Map<String, String> wrongClock = clockOffBy(error);
        try (TestCluster cluster = TestCluster.start("--coordinators", "3", "--shards", "1", "--workers", "1")) {
            cluster.restartWith(WRONG, wrongClock);
            cluster.awaitStatus(status -> status.shards().getFirst().leader().equals(WRONG));
            try (Cluster client = cluster.connect()) {
                assertThat(client.call(() -> Functions.twice(21))).isEqualTo(42);
            }
            assertThat(forget(cluster, "1h")).contains("Forgot 0 results");
            Status status = cluster.status();

            cluster.kill(WRONG);

            assertThat(forget(cluster, "1h")).contains("Forgot 0 results");
            assertThat(forget(cluster, "0s")).contains("Forgot 1 results");
            assertThat(Health.of(status).problems())
                    .anyMatch(problem -> problem.startsWith(WRONG) && problem.contains("has a clock"));
        }
    }

    @Test
    void aParentGoesWithAFirstAnswerOfAWorkerWhoseClockIsAhead() throws Exception {
        Map<String, String> ahead = clockOffBy("+1h");
        UserProgram program = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static double draw() { return Math.random(); }
                @Knot static double drawn() { return draw(); }
                public static void main(String[] args) { System.out.print(args.length == 0 ? draw() : drawn() == draw()); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1")) {
            cluster.restartWith("worker-1", ahead);
            cluster.run(program);
            long between = System.nanoTime();
            Thread.sleep(Duration.ofSeconds(8));
            cluster.run(program, "parent");
            forget(cluster, Duration.ofNanos(System.nanoTime() - between).toSeconds() + "s", "--first-answers");

            assertThat(cluster.run(program, "parent")).isEqualTo("true");
        }
    }

    @Test
    void aYoungParentStaysAlthoughItsWorkersClockIsBehind() throws Exception {
        Map<String, String> behind = clockOffBy("-1h");
        UserProgram program = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static double draw() { return Math.random(); }
                @Knot(acceptFirstAnswer = true) static double both() { return draw() + Math.random(); }
                public static void main(String[] args) { System.out.print(both()); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1")) {
            cluster.restartWith("worker-1", behind);
            String first = cluster.run(program);
            forget(cluster, "30m", "--first-answers");

            assertThat(cluster.run(program)).isEqualTo(first);
        }
    }

    /** The variables that give a process such a clock. The test is skipped if that cannot be done. */
    static Map<String, String> clockOffBy(String error) throws IOException {
        Optional<Path> library = fakeTime();
        assumeTrue(library.isPresent(), "libfaketime is not installed");
        return Map.of(
                "LD_PRELOAD",
                library.get().toString(),
                "FAKETIME",
                error,
                "FAKETIME_DONT_FAKE_MONOTONIC",
                "1",
                "FAKETIME_FORCE_MONOTONIC_FIX",
                "0");
    }

    private static String forget(TestCluster cluster, String age, String... options) throws Exception {
        return cluster.knotwork("forget", "--older-than", age, options).await().output();
    }

    private static Optional<Path> fakeTime() throws IOException {
        try (Stream<Path> folders = Files.list(Path.of("/usr/lib"))) {
            return folders.map(folder -> folder.resolve("faketime/libfaketimeMT.so.1"))
                    .filter(Files::exists)
                    .findAny();
        }
    }
}
