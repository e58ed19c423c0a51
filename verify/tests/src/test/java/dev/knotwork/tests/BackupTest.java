package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Ref;
import dev.knotwork.cli.local.LocalCluster;
import dev.knotwork.cli.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import probe.Probe;

/** {@code backup} and {@code restore}, on a cluster that keeps running. {@link RestoreTest} has copies from different moments. */
@Tag("heavy")
class BackupTest {
    private static final int DAYS = 40;

    static final class Functions {
        @Knot(acceptFirstAnswer = true)
        static long fixing(int day) {
            return ThreadLocalRandom.current().nextLong();
        }

        @Knot
        static long negated(int day) {
            return -fixing(day);
        }

        @Knot(acceptFirstAnswer = true)
        static Ref<long[]> tape() {
            return Ref.of(new SplittableRandom().longs(400_000).toArray());
        }

        @Knot
        static long draw() {
            return Probe.randomLong();
        }

        @Knot
        static long wrong() {
            return Probe.randomLong();
        }
    }

    @TempDir
    private Path dir;

    @Test
    void allThatWasSavedComesBackThoughTheSourceOfTheLastBackupIsLost() throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators=5", "--shards=2", "--workers=1", "--slots=2")) {
            fixings(cluster, DAYS / 2);
            List<Long> others = others(cluster);
            assertThat(backUp(cluster)).contains("MB copied");
            assertThat(backUp(cluster)).contains("Backup 2").doesNotContain("MB copied");
            cluster.kill("coordinator-2", "coordinator-3");
            List<Long> fixings = fixings(cluster, DAYS);
            backUp(cluster);
            List<Long> later = fixings(cluster, 2 * DAYS);

            loseAll(cluster);
            for (int number = 1; number <= 5; number++) {
                String name = "coordinator-" + number;
                run(
                        cluster,
                        "restore",
                        "--from",
                        place(),
                        "--as",
                        name,
                        "--dir",
                        cluster.node(name).dir());
            }
            cluster.restartHeld();
            assertThat(cluster.knotwork("backup", "--to", place()).await().err())
                    .contains("has been restored");
            cluster.acceptLoss();

            assertThat(fixings(cluster, 2 * DAYS))
                    .startsWith(fixings.toArray(Long[]::new))
                    .doesNotContainAnyElementsOf(later.subList(DAYS, 2 * DAYS));
            assertThat(others(cluster)).isEqualTo(others);
            assertThat(backUp(cluster)).contains("Backup 4");
        }
    }

    @Test
    void laterOrdersComeBackAndAnEarlierBackupLacksThem() throws Exception {
        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--shards=2", "--hubs=1", "--workers=1", "--slots=2")) {
            Map<String, String> ann = newUser(cluster);
            List<Long> fixings = fixings(cluster, DAYS);
            List<Long> others = others(cluster);
            backUp(cluster);
            try (Command following = cluster.knotwork("backup", "--to", place(), "--every", "1d")) {
                await().atMost(Command.LIMIT).until(() -> following.outSoFar().contains("Backup 2 is finished"));
                run(cluster, "revoke", "ann");
                run(cluster, "forget", "--older-than=0s", "--first-answers");
                run(cluster, "drop", "Functions.wrong");
                Instant dropped = Instant.now();
                run(cluster, "retain", "30d");
                await().atMost(Command.LIMIT).until(() -> hasOrdersUpTo(following, dropped));
            }

            restoreAll(cluster);

            assertThat(Command.knotwork(ann, "runs").await().err()).contains("revoked");
            assertThat(run(cluster, "audit")).contains("revoke", "forget", "drop");
            assertThat(fixings(cluster, DAYS)).doesNotContainAnyElementsOf(fixings);

            restoreAll(cluster, "--number=1");

            assertThat(fixings(cluster, DAYS)).isEqualTo(fixings);
            assertThat(others(cluster)).isEqualTo(others);

            restoreAll(cluster, "--number=2");

            assertThat(fixings(cluster, DAYS)).isEqualTo(fixings);
        }
    }

    @Test
    void aScheduleGoesOnAfterNewStripesAndARunWhoseOutputItLacksStartsAgain() throws Exception {
        Path gate = dir.resolve("gate");
        UserProgram program = Snippets.program("""
                public static void main(String[] args) throws Exception {
                    while (!Files.exists(Path.of(args[0]))) Thread.sleep(50);
                    System.out.println("The report is made.");
                }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=2")) {
            String id = run(cluster, "submit", program.jar(), gate).strip();
            try (Command following = cluster.knotwork("backup", "--to", place(), "--every", "1d")) {
                await().atMost(Command.LIMIT).until(() -> following.outSoFar().contains("Backup 1 is finished"));
                run(cluster, "up", "--dir", rootOf(cluster), "--stripes=2");
                await().atMost(Command.LIMIT).until(() -> following.outSoFar().contains("Backup 2 is finished"));
                Files.createFile(gate);
                await().atMost(Command.LIMIT)
                        .until(() -> run(cluster, "runs", "--submitted").contains("finished"));
                Instant ended = Instant.now();
                run(cluster, "share", "ann", "2");
                await().atMost(Command.LIMIT).until(() -> hasOrdersUpTo(following, ended));
            }
            await().atMost(Command.LIMIT)
                    .pollInterval(Duration.ofSeconds(3))
                    .until(() -> cluster.knotwork("health").await().out().contains("hears of no backups"));

            restoreAll(cluster);

            assertThat(run(cluster, "fetch", id)).contains("The report is made.");
        }
    }

    @Test
    void aRehearsalIsRefusedAtThePlaceOfAClusterThatStillRuns() throws Exception {
        try (TestCluster real = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=1")) {
            backUp(real);
            Path folder = dir.resolve("rehearsal");
            run(real, "restore", "--from", place(), "--dir", folder);
            Map<String, String> rehearsal = new HashMap<>(real.environment());
            assertThat(Command.start(
                                    Map.of(),
                                    "cp",
                                    "-a",
                                    rehearsal.get("KNOTWORK_CREDENTIALS"),
                                    folder.resolve("credentials"))
                            .await()
                            .status())
                    .isZero();
            try {
                String exports = run(real, "up", "--dir", folder, "--workers=1", "--slots=1");
                rehearsal.put("KNOTWORK_CLUSTER", exports.replaceFirst("(?s).*KNOTWORK_CLUSTER=(\\S+).*", "$1"));
                Command.knotwork(rehearsal, "accept-loss").await().output();
                Command.knotwork(rehearsal, "health", "--wait=240").await().output();

                assertThat(Command.knotwork(rehearsal, "backup", "--to", place())
                                .await()
                                .err())
                        .contains("rehearsal");
                assertThat(backUp(real)).contains("Backup 2");
            } finally {
                run(real, "down", "--dir", folder);
            }
        }
    }

    @Test
    void aDamagedBackupChangesNothingAndASoundOneMayGoToMoreCoordinators() throws Exception {
        List<Long> others;
        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--stripes=2", "--shards=1", "--workers=1", "--slots=2")) {
            others = others(cluster);
            backUp(cluster);
            Path target = dir.resolve("target");
            Path piece = pieces().getFirst();
            byte[] bytes = Files.readAllBytes(piece);
            bytes[bytes.length / 2] ^= 1;
            Files.write(piece, bytes);

            assertThat(cluster.knotwork("backup", "--verify", place()).await().err())
                    .contains("damaged", "checksum");
            assertThat(cluster.knotwork("restore", "--from", place(), "--dir", target)
                            .await()
                            .err())
                    .contains("damaged");
            assertThat(target.toFile().list()).isNullOrEmpty();

            run(cluster, "backup", "--to", place(), "--full", "--keep=1");
            assertThat(run(cluster, "backup", "--verify", place())).contains("Backup 2 is sound");
            assertThat(piece).doesNotExist();
            assertThat(cluster.knotwork("restore", "--from", place(), "--dir", rootOf(cluster))
                            .await()
                            .err())
                    .contains("is not empty");

            run(cluster, "restore", "--from", place(), "--dir", target);
            assertThat(LocalCluster.in(target).nodes())
                    .extracting(LocalNode::name)
                    .contains("coordinator-1", "coordinator-1-stripe-2")
                    .doesNotContain("coordinator-2");
        }
        try (TestCluster larger =
                TestCluster.start("--coordinators=3", "--stripes=2", "--shards=1", "--workers=1", "--slots=2")) {
            Path damaged = Files.writeString(place().resolve("backups/3-0"), "damaged");
            assertThat(larger.knotwork("backup", "--to", place()).await().err()).contains("another cluster");
            Files.delete(damaged);

            restoreAll(larger, "--coordinators=3");

            assertThat(others(larger)).isEqualTo(others);
        }
    }

    private static boolean hasOrdersUpTo(Command following, Instant time) {
        return Pattern.compile("has the orders up to (\\S+Z)\\.")
                .matcher(following.outSoFar())
                .results()
                .anyMatch(line -> Instant.parse(line.group(1)).isAfter(time));
    }

    private static List<Long> fixings(TestCluster cluster, int count) {
        List<Integer> days = IntStream.range(0, count).boxed().toList();
        try (Cluster client = cluster.connect()) {
            List<Long> fixings = client.map(days, day -> Functions.fixing(day));
            assertThat(client.map(days, day -> -Functions.negated(day))).isEqualTo(fixings);
            return fixings;
        }
    }

    private static List<Long> others(TestCluster cluster) {
        try (Cluster client = cluster.connect()) {
            return List.of(
                    client.call(() -> (long) Arrays.hashCode(Functions.tape().get())),
                    client.call(() -> Functions.draw()),
                    client.call(() -> Functions.wrong()));
        }
    }

    private static Map<String, String> newUser(TestCluster cluster) throws Exception {
        Map<String, String> own = new HashMap<>(cluster.environment());
        Path secrets = Path.of(own.get("KNOTWORK_CREDENTIALS"));
        run(cluster, "credentials", "--dir", secrets, "--user", "ann");
        own.put("KNOTWORK_CREDENTIALS", secrets.resolve("users/ann").toString());
        Command.knotwork(own, "runs").await().output();
        return own;
    }

    private void restoreAll(TestCluster cluster, String... options) throws Exception {
        loseAll(cluster);
        run(cluster, "restore", "--from", place(), "--dir", rootOf(cluster), options);
        cluster.restartAfterLoss();
    }

    private static void loseAll(TestCluster cluster) throws Exception {
        cluster.killAll();
        try (Stream<Path> folders = Files.list(rootOf(cluster))) {
            for (String name :
                    folders.map(folder -> folder.getFileName().toString()).toList()) {
                if (name.startsWith("coordinator-")) {
                    cluster.wipe(name);
                }
            }
        }
    }

    private static Path rootOf(TestCluster cluster) {
        return cluster.local().dir();
    }

    private List<Path> pieces() throws Exception {
        try (Stream<Path> files = Files.list(place().resolve("shards"))) {
            return files.sorted().toList();
        }
    }

    private String backUp(TestCluster cluster) throws Exception {
        return run(cluster, "backup", "--to", place());
    }

    private Path place() {
        return dir.resolve("backups");
    }

    private static String run(TestCluster cluster, Object... words) throws Exception {
        return cluster.knotwork(words).await().output();
    }
}
