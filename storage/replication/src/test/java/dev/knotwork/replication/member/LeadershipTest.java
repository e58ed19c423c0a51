package dev.knotwork.replication.member;

import static dev.knotwork.replication.member.Coordinators.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.net.LoadGauge.Load;
import dev.knotwork.replication.Group;
import dev.knotwork.replication.raft.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeadershipTest {
    @TempDir
    Path root;

    @Test
    void aLeaderThatIsOutOfReachHandsOverUntilItIsReachedAgain() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            await().until(() -> cluster.ledger(0).leading);
            cluster.outOfReach.addAll(List.of(0, 1));
            await().during(Duration.ofMillis(2L * Timing.ELECTION_MAX_MILLIS)).until(() -> cluster.ledger(2).leading);
            cluster.outOfReach.clear();
            await().until(() -> cluster.ledger(0).leading);
        }
    }

    @Test
    void aFullMachineGivesItsLeadToTheRoomiestAndGetsItBackOnlyWithRoomForIt() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            await().until(() -> cluster.ledger(0).leading);
            cluster.loads.putAll(Map.of(1, new Load(15, 60), 2, new Load(50, 40)));
            cluster.loads.put(0, new Load(3, 70));
            await().until(() -> cluster.ledger(2).leading);
            cluster.loads.put(0, new Load(20, 55));
            cluster.append(5);
            await().during(Duration.ofMillis(2L * Timing.ELECTION_MAX_MILLIS))
                    .failFast(() -> cluster.ledger(0).leading)
                    .until(() -> true);

            cluster.loads.clear();
            await().until(() -> cluster.ledger(0).leading);
            cluster.awaitAgreement();
        }
    }

    @Test
    void onlyAMajorityDeposesAStarvedLeaderWhichIsThenNotHandedTheLeadBack() throws IOException {
        Duration elections = Duration.ofMillis(2L * Timing.ELECTION_MAX_MILLIS);
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            await().until(() -> cluster.ledger(0).leading);
            cluster.shunningFirst.add(1);
            await().during(elections).failFast(() -> !cluster.ledger(0).leading).until(() -> true);

            cluster.shunningFirst.add(2);
            await().until(() -> !cluster.ledger(0).leading);
            cluster.append(5);
            await().during(elections).failFast(() -> cluster.ledger(0).leading).until(() -> true);

            cluster.shunningFirst.clear();
            await().until(() -> cluster.ledger(0).leading);
            cluster.awaitAgreement();
        }
    }

    @Test
    void aLeaderThatStarvesAgainAsSoonAsItLeadsIsNotHandedTheLeadAThirdTime() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            for (int spell = 0; spell < 2; spell++) {
                await().until(() -> cluster.ledger(0).leading);
                cluster.shunningFirst.addAll(List.of(1, 2));
                await().until(() -> cluster.ledger(1).leading || cluster.ledger(2).leading);
                cluster.shunningFirst.clear();
            }
            await().during(Duration.ofMillis(3L * Timing.ELECTION_MAX_MILLIS))
                    .failFast(() -> cluster.ledger(0).leading)
                    .until(() -> true);
        }
    }

    @Test
    void leadersSpreadAndSpreadAgainAfterARestart() throws IOException {
        try (Coordinators cluster = new Coordinators(root, 3, 4)) {
            cluster.start(0, 1, 2);
            awaitSpread(cluster);
            cluster.append(20);
            cluster.crash(0);
            cluster.append(20);
            cluster.start(0);
            awaitSpread(cluster);
            cluster.append(20);
            cluster.awaitAgreement();
            assertThat(cluster.status(1, 0).members()).isEqualTo(cluster.addresses);
            assertThat(cluster.status(1, 0).applied()).isGreaterThan(60);
        }
    }

    @Test
    void aMachineIsHandedNoLeadBackWhileAnotherOfItsGroupsIsBehind() throws IOException {
        try (Coordinators cluster = new Coordinators(root, 3, 2)) {
            cluster.start(0, 1, 2);
            await().until(() -> cluster.ledger(0) != null && cluster.ledger(0).leading);
            cluster.append(5);
            cluster.awaitAgreement();
            await().until(() -> IntStream.range(0, 3)
                    .allMatch(seat -> cluster.status(seat, 1).applied() > 0));
            cluster.stop(1);
            cluster.append(5);
            CompletableFuture<?> disk = new CompletableFuture<>();
            cluster.nextDisk = disk;
            try {
                cluster.start(1);
                await().during(Duration.ofMillis(4L * Timing.ELECTION_MAX_MILLIS))
                        .failFast(() -> cluster.addresses
                                .get(1)
                                .equals(cluster.status(1, 1).leader()))
                        .until(() -> true);
            } finally {
                disk.complete(null);
            }
            await().until(() ->
                    cluster.addresses.get(1).equals(cluster.status(1, 1).leader()));
        }
    }

    @Test
    void aLeaderThatIsSetAsideDoesNotStopItsGroupForASuccessorThatIsBehind() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            await().until(() -> cluster.ledger(0).leading);
            cluster.setAside.add(1);
            cluster.stalledLogs.put(2, new CompletableFuture<>());
            try {
                cluster.append(20);
                long term = cluster.status(0, 0).term();
                await().during(Duration.ofMillis(Timing.ELECTION_MAX_MILLIS)).until(() -> true);
                cluster.setAside.add(0);
                await().during(Duration.ofMillis(2L * Timing.ELECTION_MAX_MILLIS))
                        .failFast(() -> cluster.status(0, 0).term() != term)
                        .until(() -> true);
            } finally {
                cluster.stalledLogs.remove(2).complete(null);
            }
            await().until(() -> cluster.ledger(2).leading);
        }
    }

    @Test
    void aLeaderThatHearsNoRepliesStepsDownThoughAppendsKeepComing() throws IOException {
        try (Coordinators cluster = new Coordinators(root, 3, 1);
                Relay toLeader = new Relay(cluster, 0)) {
            cluster.start(0, 1, 2);
            await().until(() -> cluster.ledger(0) != null && cluster.ledger(0).leading);
            toLeader.hold(true);
            Ledger leader = cluster.ledger(0);
            CompletableFuture<?> unheard = leader.group.append(Ledger.entry(0));
            await().until(() -> {
                var unused = leader.group.append(Ledger.entry(0));
                return !leader.leading;
            });
            await().until(unheard::isDone);
            assertThat(unheard).isCompletedExceptionally();

            toLeader.hold(false);
            cluster.append(5);
            assertThat(cluster.acknowledged).hasSize(5);
        }
    }

    @Test
    void aLeaderThatSyncsItsLogButCannotApplyItHandsOverAndIsNotHandedTheLeadBack() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            Ledger slow = cluster.ledger(0);
            await().until(() -> slow.leading);
            slow.disk = new CompletableFuture<>();
            try {
                var unused = slow.group.append(Ledger.entry(100));
                await().until(() -> !slow.leading && cluster.leader().isPresent());
                assertThat(cluster.leader().orElseThrow().numbers()).endsWith(100L);
            } finally {
                slow.disk.complete(null);
            }
            cluster.awaitAgreement();
            await().during(Duration.ofMillis(2L * Timing.ELECTION_MAX_MILLIS))
                    .failFast(() -> slow.leading)
                    .until(() -> !slow.leading);
        }
    }

    @Test
    void aSlowLeaderStaysWhileAnElectionWouldNeedItsOwnDisk() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            Ledger slow = cluster.ledger(0);
            await().until(() -> slow.leading);
            // A folder in the way of the probe's file makes that follower's disk look unfit.
            Path obstacle = Files.createDirectory(cluster.dir(2).resolve("g0/probe.new"));
            slow.disk = new CompletableFuture<>();
            try {
                var unused = slow.group.append(Ledger.entry(100));
                await().during(Duration.ofMillis(2L * Timing.ELECTION_MAX_MILLIS))
                        .failFast(() -> !slow.leading)
                        .until(() -> slow.leading);
                Files.delete(obstacle);
                await().until(() -> !slow.leading && cluster.leader().isPresent());
            } finally {
                slow.disk.complete(null);
            }
        }
    }

    @Test
    void theLeadGoesBackOnlyOnceTheLeadersOwnDiskCouldVote() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            await().until(() -> cluster.ledger(0).leading);
            cluster.stop(0);
            await().until(() -> cluster.ledger(1).leading || cluster.ledger(2).leading);
            int leader = cluster.ledger(1).leading ? 1 : 2;
            Files.createDirectory(cluster.dir(3 - leader).resolve("g0/probe.new"));
            Path obstacle = Files.createDirectory(cluster.dir(leader).resolve("g0/probe.new"));
            cluster.start(0);
            await().during(Duration.ofMillis(3L * Timing.ELECTION_MAX_MILLIS))
                    .failFast(() -> !cluster.ledger(leader).leading)
                    .until(() -> cluster.ledger(leader).leading);
            Files.delete(obstacle);
            await().until(() -> cluster.ledger(0).leading);
        }
    }

    @Test
    void aFollowerRefusesAppendsAndTheLargestEntryGoesThrough() throws IOException {
        try (Coordinators cluster = Coordinators.running(root, 3)) {
            await().until(() -> cluster.ledger(0).leading);
            assertThat(cluster.ledger(1).group.append(Ledger.entry(0))).isCompletedExceptionally();
            Group leader = cluster.ledger(0).group;
            assertThatThrownBy(() -> leader.append(new byte[Group.MAX_ENTRY_BYTES + 1]))
                    .isInstanceOf(IllegalArgumentException.class);
            leader.append(Arrays.copyOf(Ledger.entry(1000), Group.MAX_ENTRY_BYTES))
                    .join();
            cluster.awaitAgreement();
            assertThat(cluster.ledger(2).numbers()).endsWith(1000L);
        }
    }

    private static void awaitSpread(Coordinators cluster) {
        await().until(() -> IntStream.range(0, 4)
                .allMatch(group -> cluster.addresses
                        .get(group % 3)
                        .equals(cluster.status(2, group).leader())));
    }
}
