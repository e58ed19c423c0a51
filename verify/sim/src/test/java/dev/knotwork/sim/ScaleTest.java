package dev.knotwork.sim;

import static dev.knotwork.sim.Trials.FULL;
import static dev.knotwork.sim.Trials.play;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** Hundreds of workers. */
class ScaleTest {
    @Test
    void twentyThousandCallersOnEightHundredWorkersCauseOneExecution() {
        assertThat(play(Scenario.HOT_KEY, 1, 0).figures)
                .containsEntry("executions of the key", 1)
                .containsEntry("requests at its shard", 10);
    }

    @Test
    void aCrowdGathersWithinTheTimeOfAReassignmentWhileAnotherRunFillsTheSlots() {
        assertThat(play(Scenario.CROWD_AMID_WORK, 1, 0)
                        .figures
                        .get("seconds until all are attached")
                        .doubleValue())
                .isLessThan(10);
    }

    @Test
    void moreParentsWaitThanThereAreSlots() {
        Map<String, Number> figures = play(Scenario.DEEP, 1, FULL ? 0 : 160).figures;
        assertThat(figures.get("most parents waiting").intValue())
                .isGreaterThan(figures.get("slots").intValue());
    }

    @Test
    void fiftyThousandCallersOutliveTheirWorkerItsHubAndTheShardsLeader() {
        assertThat(play(Scenario.LOST_PATH, 1, FULL ? 0 : 160).figures).containsEntry("calls", 50_002);
    }

    @Test
    void shortCallsOutrunAPartitionThatSpreads() {
        assertThat(play(Scenario.SPREAD, 2, 0).figures).containsEntry("workers given a strong suspect", 0);
    }

    @Test
    void aCrowdOfWaitsNeitherFloodsTheControlLeaderNorHidesACycle() {
        Map<String, Number> figures = play(Scenario.CYCLE_IN_CROWD, 1, 0).figures;
        assertThat(figures.get("waits/s at the control leader").longValue()).isBetween(1L, 5000L);
        assertThat(figures).containsEntry("calls failed", 200L);
    }

    @Test
    void soundChainsNeitherFloodTheControlLeaderNorHideACycle() {
        Map<String, Number> figures = play(Scenario.CYCLE_AMID_CHAINS, 1, 0).figures;
        assertThat(figures.get("waits/s at the control leader").longValue()).isBetween(1L, 2000L);
        assertThat(figures).containsEntry("calls failed", 1L);
    }

    @Test
    void oneCallFillsEightHundredWorkers() {
        assertThat(play(Scenario.FILL, 1, 0).figures).containsKey("seconds until 95% are busy");
    }
}
