package dev.knotwork.web;

import static dev.knotwork.web.MadeUpCluster.GB;
import static dev.knotwork.web.MadeUpCluster.coordinator;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Certified;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthTest {
    private final MadeUpCluster cluster = new MadeUpCluster(2);

    private String verdict() {
        return Health.of(cluster.status()).text();
    }

    @Test
    void aZoneIsNamedIfTheOthersThatAreUpWouldBeNoMajority() {
        MadeUpCluster zoned = new MadeUpCluster(1);
        zoned.spread();
        assertThat(Health.of(zoned.status()).problems()).isEmpty();

        zoned.nodes.set(2, MadeUpCluster.node(3, 1, "zone-1"));
        assertThat(Health.of(zoned.status()))
                .isEqualTo(new Health(
                        Health.Level.HEALTHY,
                        List.of("Losing the zone zone-1 would leave no majority of the coordinators.")));

        zoned.coordinators.set(0, MadeUpCluster.coordinator(1, false, false, 0));
        assertThat(Zones.vital(zoned.status())).isEqualTo(Map.of("zone-1", true, "zone-2", true));

        zoned.nodes.clear();
        assertThat(Zones.vital(zoned.status())).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "-300,31,healthy,false",
        "-300,29,healthy,true",
        "-300,6,degraded,true",
        "-300,-1,degraded,true",
        "-0.7,0.3,healthy,false",
        "-0.8,0.2,healthy,true",
        "-0.95,0.05,degraded,true"
    })
    void aCertificateIsNamedNearItsEndAndThenDegradesTheCluster(
            double from, double until, String level, boolean named) {
        long now = Instant.now().getEpochSecond();
        long end = now + (long) (until * 86_400);
        certify("grid-1", new Certified(now + (long) (from * 86_400), end, 1, List.of(1), List.of()));

        String warning = "Certificates end from " + Instant.ofEpochSecond(end) + " on. Renew those of grid-1.\n";
        assertThat(verdict()).isEqualTo(level + "\n" + (named ? warning : ""));
    }

    @Test
    void theNodesThatAreAtAnotherStepOfARotationAreNamed() {
        long never = Instant.parse("9999-12-31T23:59:59Z").getEpochSecond();
        certify("old-certificate", new Certified(0, never, 1, List.of(1, 2), List.of()));
        certify("grid-1", new Certified(0, never, 2, List.of(1, 2), List.of()));
        certify("grid-2", new Certified(0, never, 2, List.of(2, 1), List.of()));
        certify("too-far", new Certified(0, never, 2, List.of(2), List.of()));

        assertThat(verdict().lines())
                .containsExactly(
                        "healthy",
                        "These have other authorities than the rest, as during a rotation: old-certificate, too-far.");
    }

    @Test
    void aServerThatHasOtherAuthoritiesForUsersIsNamed() {
        Map.of(
                        "hub-1",
                        List.of(1, 3),
                        "hub-2",
                        List.of(3, 1),
                        "behind",
                        List.of(1, 2, 3),
                        "earlier",
                        List.<Integer>of())
                .forEach((name, ofUsers) -> cluster.nodes.add(new Status.Node(
                        Hello.Role.HUB,
                        name,
                        "0.1",
                        1,
                        "",
                        "",
                        new Certified(0, Long.MAX_VALUE, 1, List.of(1), ofUsers))));
        certify("grid-1", new Certified(0, Long.MAX_VALUE, 1, List.of(1), List.of(1)));

        assertThat(verdict().lines())
                .containsExactly(
                        "healthy", "These have other authorities than the rest, as during a rotation: behind.");
    }

    private void certify(String worker, Certified held) {
        cluster.nodes.add(new Status.Node(Hello.Role.WORKER, worker, "0.1", 1, "Temurin 25", "", held));
    }

    @Test
    void aWholeClusterIsHealthy() {
        assertThat(verdict()).isEqualTo("healthy\n");
    }

    @Test
    void aStandstillDegradesTheCluster() {
        cluster.standstills = List.of("Calls stand still at shard 3.");
        assertThat(verdict().lines()).containsExactly("degraded", "Calls stand still at shard 3.");
    }

    @Test
    void aLostWorkerIsNamedAndChangesNothing() {
        cluster.lost.add(new Status.LostWorker("spot-7", "hub-1", 3));

        assertThat(verdict().lines()).containsExactly("healthy", "Lost in the last two minutes: spot-7.");
    }

    @Test
    void everyCoordinatorMustVote() {
        cluster.coordinators.set(0, coordinator(1, false, false, 0));
        cluster.coordinators.set(3, coordinator(4, true, true, 900 * GB));

        assertThat(verdict().lines())
                .containsExactly(
                        "degraded",
                        "coordinator-1 at 10.2.0.1:7400 is down.",
                        "coordinator-4 at 10.2.0.4:7400 is catching up, and does not vote yet.");
    }

    @Test
    void aLostMajorityMakesItUnavailableBeforeTheLeadersStepDown() {
        cluster.coordinators.set(0, coordinator(1, false, false, 0));
        cluster.coordinators.set(2, coordinator(3, false, false, 0));
        assertThat(verdict()).startsWith("degraded");

        cluster.coordinators.set(4, coordinator(5, false, false, 0));
        assertThat(verdict().lines())
                .startsWith(
                        "unavailable",
                        "There is no majority. Down or out of reach: coordinator-1 at 10.2.0.1:7400,"
                                + " coordinator-3 at 10.2.0.3:7400, coordinator-5 at 10.2.0.5:7400.");
    }

    @Test
    void aShardWithoutALeaderMakesItUnavailable() {
        cluster.leaders.set(2, "");

        assertThat(verdict().lines()).containsExactly("unavailable", "Shard 2 has no leader.");
    }

    @Test
    void theHubsMustReachTheLeaders() {
        cluster.strandedHubs = 1;
        assertThat(verdict().lines()).containsExactly("degraded", "hub-1 cannot reach the leader of some group.");

        cluster.strandedHubs = 10;
        assertThat(verdict()).startsWith("unavailable");
    }

    @Test
    void aSickNodeIsNamedWithItsReason() throws IOException {
        cluster.sick.add(new Status.Sick(
                Status.Role.HUB, "hub-3", Status.Symptom.STOPPED, "runs for only 5% of the time", true));
        assertThat(verdict().lines())
                .containsExactly("degraded", "hub-3 runs for only 5% of the time. It is set aside.");
        assertThat(Metrics.of(Health.of(cluster.status()), cluster.status()).body())
                .asString()
                .contains("knotwork_node_set_aside{node=\"hub-3\",reason=\"stopped\",role=\"hub\"} 1.0");
    }

    @Test
    void aLostHubIsNamed() {
        cluster.lostHubs = List.of("hub-11");
        assertThat(verdict().lines()).containsExactly("degraded", "hub-11 is down, or reaches no coordinator.");
    }

    @Test
    void aClusterThatCannotRunNewCallsIsNotHealthy() {
        cluster.coordinators.set(1, coordinator(2, true, false, 3 * GB));
        cluster.workers.clear();

        assertThat(verdict()).startsWith("degraded").contains("coordinator-2", "short of disk", "No worker");
    }
}
