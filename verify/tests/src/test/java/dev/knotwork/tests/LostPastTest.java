package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.marks;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.protocol.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that has lost its past does nothing until an operator has accepted that. */
@Tag("heavy")
class LostPastTest {
    private static final String FIRST = "coordinator-1";

    @TempDir
    Path dir;

    @Test
    void anOperatorRepeatsTheLostOrdersBeforeARestoredClusterDoesAnything() throws Exception {
        try (TestCluster cluster = start(1)) {
            UserProgram program = program();
            Map<String, String> asAnn = newUser(cluster, "ann");
            String dropped = cluster.run(program, "draw");
            String kept = cluster.run(program, "keep");
            String run = cluster.knotwork("submit", program.jar(), dir)
                    .await()
                    .output()
                    .strip();
            awaitMarks(dir, "started", 1);
            restore(cluster);

            cluster.restartHeld();
            cluster.killAll();
            cluster.restartHeld();
            assertHeld(cluster.knotwork("run", program.jar(), "draw"));
            assertHeld(cluster.knotwork("submit", program.jar(), dir));
            assertHeld(cluster.knotwork("health"));
            cluster.knotwork("forget", "--older-than=1h").await().output();
            assertHeld(Command.knotwork(asAnn, "runs"));
            cluster.knotwork("retain", "1s").await().output();
            cluster.knotwork("drop", "Main.draw").await().output();
            cluster.knotwork("cancel", run).await().output();
            cluster.knotwork("revoke", "ann").await().output();
            cluster.knotwork("retain", "forever").await().output();
            cluster.acceptLoss();

            assertThat(cluster.run(program, "draw")).isNotEqualTo(dropped);
            assertThat(cluster.run(program, "keep")).isEqualTo(kept);
            assertThat(Command.knotwork(asAnn, "runs").await().err()).contains("revoked");
            assertThat(marks(dir, "started")).isOne();
            assertThat(cluster.knotwork("audit").await().output()).containsOnlyOnce("accept-loss");
            assertThat(cluster.knotwork("accept-loss").await().err()).contains("knows of no loss");
        }
    }

    @Test
    void aRepeatedForgetIsCarriedOutBeforeTheBackupsRunsStart() throws Exception {
        try (TestCluster cluster = start(1)) {
            UserProgram program = program();
            String forgotten = cluster.run(program, "quote");
            cluster.knotwork("drain", "worker-1").await().output();
            String run = cluster.knotwork("submit", program.jar(), "quote")
                    .await()
                    .output()
                    .strip();
            restore(cluster);
            cluster.restartHeld();

            cluster.knotwork("forget", "--older-than=0s").await().output();
            assertThat(cluster.knotwork("forget", "--older-than=0s", "--first-answers")
                            .await()
                            .output())
                    .contains("will be forgotten");
            cluster.knotwork("forget", "--older-than=0s").await().output();
            cluster.killAll();
            cluster.restartHeld();
            cluster.acceptLoss();

            String fetched = cluster.knotwork("fetch", run, "--dir", dir.resolve("out"))
                    .await()
                    .output();
            assertThat(fetched).isNotEqualTo(forgotten).isEqualTo(cluster.run(program, "quote"));
        }
    }

    @Test
    void aRepeatedForgetSparesTheFirstAnswersOfTheBackupsOpenRuns() throws Exception {
        try (TestCluster cluster = start(1)) {
            String run = cluster.knotwork("submit", program().jar(), "book", dir)
                    .await()
                    .output()
                    .strip();
            awaitMarks(dir, "price", 1);
            Instant booked = Instant.now();
            restore(cluster);
            cluster.restartHeld();
            Instant started =
                    Instant.ofEpochMilli(cluster.status().runs().getFirst().startedMillis());
            // The age must be over half the run's, and reach back to just after its first answer.
            Duration age = await().atMost(Command.LIMIT)
                    .until(
                            () -> Duration.between(booked, Instant.now()),
                            since -> since.compareTo(
                                            Duration.between(started, booked).plusSeconds(10))
                                    > 0);

            String said = cluster.knotwork("forget", "--first-answers", "--older-than=" + age.toSeconds() + "s")
                    .await()
                    .output();
            cluster.acceptLoss();

            assertThat(cluster.knotwork("fetch", run, "--dir", dir.resolve("out"))
                            .await()
                            .output())
                    .isEqualTo(Files.readString(dir.resolve("price")));
            assertThat(said).contains("saved before " + started);
        }
    }

    @Test
    void aLeaderThatWasPausedInARepeatedForgetDropsNothingOnceItsSuccessorServes() throws Exception {
        try (TestCluster cluster = start(3)) {
            UserProgram program = program();
            cluster.run(program, "noisyQuote");
            wipe(cluster, 2);
            cluster.restartHeld();
            cluster.knotwork("forget", "--older-than=0s", "--first-answers")
                    .await()
                    .output();
            awaitAllInStep(cluster);

            String leader;
            try (Command _ = cluster.knotwork("accept-loss")) {
                leader = awaitForgetter(cluster);
                cluster.pause(leader);
            }
            await().atMost(Command.LIMIT)
                    .ignoreExceptions()
                    .until(() -> !cluster.status().held());
            String first = cluster.run(program, "noisyQuote");
            cluster.resume(leader);
            awaitAllInStep(cluster);

            assertThat(cluster.run(program, "noisyQuote")).isEqualTo(first);
        }
    }

    private static void awaitAllInStep(TestCluster cluster) {
        cluster.awaitStatus(status -> status.coordinators().stream().allMatch(each -> each.up() && !each.catchingUp()));
    }

    private static String awaitForgetter(TestCluster cluster) {
        return await().atMost(Command.LIMIT)
                .pollInterval(Duration.ofMillis(5))
                .until(
                        () -> {
                            for (String name : List.of(FIRST, "coordinator-2", "coordinator-3")) {
                                if (Files.readString(Path.of(cluster.node(name).log()))
                                        .contains("Forgetting what was saved")) {
                                    return name;
                                }
                            }
                            return "";
                        },
                        name -> !name.isEmpty());
    }

    @Test
    void onlyTheLossOfAMinorityHealsUnasked() throws Exception {
        try (TestCluster cluster = start(3)) {
            UserProgram program = program();
            String drawn = cluster.run(program, "draw");
            wipe(cluster, 1);
            cluster.restart();
            assertThat(cluster.run(program, "draw")).isEqualTo(drawn);

            wipe(cluster, 2);
            cluster.restartAfterLoss();
            assertThat(cluster.run(program, "draw")).isEqualTo(drawn);

            wipe(cluster, 3);
            cluster.restartAfterLoss();
            assertThat(cluster.run(program, "draw")).isNotEqualTo(drawn);
        }
    }

    @Test
    void aLoneCoordinatorAtAMembersAddressIsNotTheCluster() throws Exception {
        try (TestCluster cluster = start(3)) {
            UserProgram program = program();
            cluster.run(program, "draw");
            cluster.killAll();
            Object[] stray = {
                "coordinator",
                "--dir",
                dir.resolve("new"),
                "--listen",
                cluster.local().addresses().getFirst()
            };
            Map<String, String> unlisted = new HashMap<>(cluster.environment());
            unlisted.remove("KNOTWORK_CLUSTER");
            try (Command onItsMachine = Command.knotwork(unlisted, stray)) {
                assertThat(onItsMachine.await().err()).contains("a larger cluster", "--cluster");
            }

            unlisted.put("KNOTWORK_MARKS", dir.resolve("marks").toString());
            try (Command _ = Command.knotwork(unlisted, stray)) {
                await().atMost(Command.LIMIT).until(() -> {
                    Command.Result result =
                            cluster.knotwork("run", program.jar(), "draw").await();
                    assertThat(result.out()).isEmpty();
                    return result.err().contains("is another cluster");
                });
            }
        }
    }

    private static TestCluster start(int coordinators) throws Exception {
        return TestCluster.start("--coordinators=" + coordinators, "--shards=1", "--workers=1", "--slots=2");
    }

    private void restore(TestCluster cluster) throws Exception {
        Path folder = Path.of(cluster.node(FIRST).dir());
        cluster.killAll();
        Command.start(Map.of(), "cp", "-a", folder, dir.resolve("backup"))
                .await()
                .output();
        cluster.wipe(FIRST);
        Command.start(Map.of(), "cp", "-a", dir.resolve("backup"), folder)
                .await()
                .output();
    }

    private static void wipe(TestCluster cluster, int coordinators) throws Exception {
        cluster.killAll();
        for (int number = 1; number <= coordinators; number++) {
            cluster.wipe("coordinator-" + number);
        }
    }

    private static Map<String, String> newUser(TestCluster cluster, String name) throws Exception {
        Map<String, String> own = new HashMap<>(cluster.environment());
        Path secrets = Path.of(own.get("KNOTWORK_CREDENTIALS"));
        cluster.knotwork("credentials", "--dir", secrets, "--user", name)
                .await()
                .output();
        own.put("KNOTWORK_CREDENTIALS", secrets.resolve("users").resolve(name).toString());
        Command.knotwork(own, "runs").await().output();
        return own;
    }

    private static void assertHeld(Command command) throws Exception {
        Command.Result result = command.await();
        assertThat(result.status()).isNotZero();
        assertThat(result.out() + result.err()).contains(Status.HELD).doesNotContain("no leader");
    }

    private static UserProgram program() throws Exception {
        return Snippets.program(Snippets.signals(), """
                @Knot static long draw() { return Probe.randomLong(); }
                @Knot static long keep() { return Probe.randomLong(); }
                @Knot(acceptFirstAnswer = true) static long quote() { return new Random().nextLong(); }
                @Knot static long noisyQuote() { return quote() + Probe.randomLong(); }
                public static void main(String[] args) {
                    switch (args[0]) {
                        case "draw" -> System.out.println(draw());
                        case "keep" -> System.out.println(keep());
                        case "quote" -> System.out.println(quote());
                        case "noisyQuote" -> System.out.println(noisyQuote());
                        case "book" -> {
                            long price = quote();
                            if (isFirst(args[1])) {
                                save(args[1], "price", price);
                                while (true) work(20);
                            }
                            System.out.print(price);
                        }
                        default -> {
                            mark(args[0], "started");
                            while (true) work(20);
                        }
                    }
                }
                """);
    }
}
