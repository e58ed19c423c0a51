package dev.knotwork.tests;

import static dev.knotwork.tests.HandCluster.THIS_BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.knotwork.net.Rotation;
import dev.knotwork.protocol.Build;
import dev.knotwork.protocol.Level;
import dev.knotwork.values.Jdk;
import dev.knotwork.values.Rules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two builds whose messages differ, on one cluster. */
class RollingUpgradeTest {
    private static final List<String> NODES =
            List.of("coordinator-1", "coordinator-2", "coordinator-3", "hub-1", "worker-1", "worker-2");

    private static final Duration LONGEST_STALL = Duration.ofSeconds(5);

    @TempDir
    Path dir;

    @Test
    @Tag("heavy")
    void aRunGoesThroughAnUpgradeAWayBackAndANewAuthority() throws Exception {
        NextRelease next = new NextRelease(dir.resolve("next"));
        UserProgram program = LongRun.program();
        try (HandCluster cluster = new HandCluster(dir, 3)) {
            for (String node : NODES) {
                cluster.start(node, THIS_BUILD);
            }
            cluster.awaitHealth();
            LongRun run = new LongRun(cluster, THIS_BUILD, program, 1);

            roll(cluster, run, THIS_BUILD, next);
            roll(cluster, run, next, THIS_BUILD);
            for (String node : NODES) {
                cluster.stop(node);
                cluster.startAndAwait(node, next);
            }
            changeAuthority(cluster, run, next);

            Command.Result early = cluster.knotwork(next, "node", "finalize").await();
            assertThat(early.status()).isOne();
            assertThat(early.err()).contains("stays at level " + Level.newest(), "a client of");
            assertThat(cluster.logs()).doesNotContain(NextRelease.READ + "Report", NextRelease.READ + "Directory");

            LongRun later = new LongRun(cluster, next, program, 2);
            LongRun.Ended first = run.end();
            assertThat(cluster.knotwork(next, "node", "finalize").await().output())
                    .contains("at level " + NextRelease.LEVEL);
            await().atMost(Command.LIMIT)
                    .untilAsserted(() -> assertThat(cluster.logs())
                            .contains(List.of("Report", "HubReport", "Directory", "Submit", "Accepted").stream()
                                    .map(message -> NextRelease.READ + message)
                                    .toList()));
            thereIsNoWayBack(cluster, next);
            later.awaitProgress();

            assertThat(List.of(first, later.end()))
                    .allSatisfy(ended -> assertThat(ended.longestStall()).isLessThan(LONGEST_STALL));
            assertThat(executionsOfRun(cluster, next, program, 1, Math.min(first.rounds(), 200)))
                    .isZero();
        }
    }

    /** Restarts each node on another build. Halfway through the servers, the control leader and a worker are killed. */
    private static void roll(
            HandCluster cluster, LongRun run, UnaryOperator<List<String>> from, UnaryOperator<List<String>> to)
            throws IOException, InterruptedException {
        for (String node : NODES) {
            cluster.stop(node);
            cluster.startAndAwait(node, to);
            run.awaitProgress();
            if (node.equals("coordinator-2")) {
                String leader = cluster.awaitHealth().controlLeader();
                cluster.kill(leader);
                cluster.kill("worker-1");
                run.awaitProgress();
                cluster.start("worker-1", from);
                cluster.startAndAwait(leader, leader.equals("coordinator-3") ? from : to);
            }
        }
    }

    /** The control leader and a worker are killed just as the new certificates are handed out. */
    private static void changeAuthority(HandCluster cluster, LongRun run, NextRelease build)
            throws IOException, InterruptedException {
        Path former = Files.createDirectory(cluster.secrets.resolve("former"));
        for (String file : List.of("ca.pem", "cert.pem", "key.pem")) {
            Files.copy(cluster.secrets.resolve("client").resolve(file), former.resolve(file));
        }
        for (Rotation.Step step : Rotation.Step.values()) {
            String leader = cluster.awaitHealth().controlLeader();
            List<String> victims = step == Rotation.Step.ISSUE ? List.of(leader, "worker-1") : List.of();
            LongSupplier survivors = () -> NODES.stream()
                    .filter(node -> !victims.contains(node))
                    .flatMap(node -> cluster.logOf(node).lines())
                    .filter(line -> line.contains("Now uses the credentials"))
                    .count();
            long before = survivors.getAsLong();
            Rotation.take(cluster.secrets, step);
            for (String victim : victims) {
                cluster.kill(victim);
                cluster.start(victim, build);
            }
            await().atMost(Command.LIMIT).until(() -> survivors.getAsLong() >= before + NODES.size() - victims.size());
            run.awaitProgress();
        }
        cluster.awaitHealth();
        assertThat(cluster.knotwork(build, "former", "status").await().err()).contains("do not fit");
    }

    private static void thereIsNoWayBack(HandCluster cluster, NextRelease next)
            throws IOException, InterruptedException {
        String refusal = "and this node at level " + NextRelease.LEVEL + ". Use the same version";
        assertThat(cluster.knotwork(THIS_BUILD, "client", "status").await().err())
                .contains(refusal);
        cluster.stop("coordinator-1");
        Command.Result old = cluster.start("coordinator-1", THIS_BUILD).await();
        assertThat(old.status()).isOne();
        assertThat(old.err()).contains("is unchanged. The cluster was finalized at level " + NextRelease.LEVEL);
        cluster.start("coordinator-1", next);
        assertThat(cluster.knotwork(next, "client", "health", "--wait", 120)
                        .await()
                        .output())
                .isEqualTo("healthy\nLosing the zone east would leave no majority of the coordinators.\n");
    }

    @Test
    void runsOfTwoEditionsKeepToTheirOwnWorkersAndKeys() throws Exception {
        NextRelease next = new NextRelease(dir.resolve("next")).withNewRules();
        UserProgram program = LongRun.program();
        try (HandCluster cluster = new HandCluster(dir, 1)) {
            cluster.start("coordinator-1", THIS_BUILD);
            cluster.startAndAwait("worker-1", THIS_BUILD);
            long calls = executionsOfRun(cluster, THIS_BUILD, program, 1, 5);
            assertThat(calls).isPositive();

            assertThat(cluster.knotwork(next, "client", "run", program.jar(), 1, 5)
                            .await()
                            .err())
                    .contains("No worker with your JDK has the rules of your release");

            cluster.stop("coordinator-1");
            cluster.start("coordinator-1", next);
            cluster.startAndAwait("worker-2", next);
            assertThat(cluster.knotwork(THIS_BUILD, "client", "status").await().output())
                    .containsPattern("worker-1 .* " + Build.VERSION + " +\\Q" + Rules.platform() + "\\E *\n")
                    .containsPattern("worker-2 .* " + NextRelease.VERSION + " +\\Q"
                            + Rules.platform(Jdk.HERE, Rules.edition() + 1))
                    .containsPattern("Still on an earlier release: .*worker-1");

            assertThat(executionsOfRun(cluster, next, program, 1, 5)).isGreaterThanOrEqualTo(calls);
            assertThat(executionsOfRun(cluster, THIS_BUILD, program, 1, 5)).isZero();
            assertThat(executionsOfRun(cluster, next, program, 1, 5)).isZero();
            assertThat(cluster.awaitHealth().workers())
                    .filteredOn(worker -> worker.name().equals("worker-1"))
                    .singleElement()
                    .satisfies(worker -> assertThat(worker.executions()).isEqualTo(calls));
        }
    }

    /** Runs the program, checks what it prints, and gives the number of function bodies that this took. */
    private static long executionsOfRun(
            HandCluster cluster, UnaryOperator<List<String>> build, UserProgram program, int seed, int rounds)
            throws IOException, InterruptedException {
        long before = executions(cluster, build);
        assertThat(cluster.knotwork(build, "client", "run", program.jar(), seed, rounds)
                        .await()
                        .output())
                .isEqualTo(program.plainOutput(seed, rounds));
        return executions(cluster, build) - before;
    }

    private static long executions(HandCluster cluster, UnaryOperator<List<String>> build)
            throws IOException, InterruptedException {
        JsonNode status =
                cluster.knotwork(build, "client", "status", "--json").await().json();
        return status.required("workers")
                .valueStream()
                .mapToLong(worker -> worker.required("executions").asLong())
                .sum();
    }
}
