package dev.knotwork.sim;

import static dev.knotwork.sim.Trials.FULL;
import static dev.knotwork.sim.Trials.play;
import static dev.knotwork.sim.Trials.total;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The scenarios that need no class of their own. */
class SimulatorTest {
    @Test
    void aSeedHasOneHistory() {
        for (long seed = 1; seed <= 4; seed++) {
            long history = play(Scenario.CHAOS, seed, 0).digest();
            assertThat(play(Scenario.CHAOS, seed, 0).digest()).isEqualTo(history);
            assertThat(play(Scenario.CHAOS, seed + 4, 0).digest()).isNotEqualTo(history);
        }
    }

    @Test
    void promisesHoldWithoutFaults() {
        assertThat(total(Scenario.CALM, FULL ? 500 : 60, "calls")).isGreaterThan(1000);
    }

    @Test
    void promisesHoldUnderFaultsWithSeveralStripes() {
        assertThat(total(Scenario.STRIPES, FULL ? 500 : 30, "faults")).isGreaterThan(50);
    }

    @Test
    void aGridFinishesUnderATinyBudget() {
        assertThat(play(Scenario.GRID, 1, 0).figures).containsEntry("executions", 10_000L);
    }

    @Test
    void aCycleEndsInAnErrorWhereverItIsEntered() {
        assertThat(play(Scenario.CYCLE, 1, 0).figures).containsEntry("calls", 50);
    }
}
