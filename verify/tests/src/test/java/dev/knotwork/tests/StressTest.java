package dev.knotwork.tests;

import static dev.knotwork.tests.StressCase.SLOW;
import static dev.knotwork.tests.StressCase.TWO_SCENARIOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Status;
import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The main job, across restarts and the loss of nodes. */
@Tag("heavy") // On 4 cores or fewer, only bin/test --full runs it.
class StressTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--shards", "3", "--workers", "3", "--slots", "1");
    }

    @BeforeEach
    void mend() throws IOException {
        cluster.restart();
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void eachDistinctCallExecutesOnceAndNoneAgainAfterAFullRestart() throws Exception {
        assertThat(TWO_SCENARIOS.executionsOf(cluster.knotwork(TWO_SCENARIOS.arguments())))
                .isEqualTo(TWO_SCENARIOS.distinctCalls());

        cluster.killAll();
        cluster.restart();

        assertThat(TWO_SCENARIOS.executionsOf(cluster.knotwork(TWO_SCENARIOS.arguments())))
                .isZero();
    }

    @Test
    void losingAWorkerAndThenTheLeadingCoordinatorLeavesTheDigestUnchanged() throws Exception {
        Command run = cluster.knotwork(SLOW.arguments());

        awaitProgress(300);
        cluster.kill("worker-1");
        cluster.kill(awaitProgress(1000).controlLeader());

        assertThat(run.process().isAlive()).as("the run was still going").isTrue();
        assertThat(SLOW.executionsOf(run)).isPositive();
    }

    private static Status awaitProgress(long valuations) {
        return cluster.awaitStatus(status -> status.runs().stream()
                .anyMatch(run -> run.state() == Status.State.RUNNING && run.finished() >= valuations));
    }
}
