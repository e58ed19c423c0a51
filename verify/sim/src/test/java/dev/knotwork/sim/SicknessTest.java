package dev.knotwork.sim;

import static dev.knotwork.sim.Trials.FULL;
import static dev.knotwork.sim.Trials.play;
import static dev.knotwork.sim.Trials.total;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes that are slow, but never silent. All times are simulated. */
class SicknessTest {
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "(LIMPING|STARVED|SLOW|LOSSY|LAGGING)_.*")
    void aSickNodeCostsLittleMoreThanADeadOneAndComesBack(Scenario scenario) {
        assertThat(play(scenario, 1, 0)
                        .figures
                        .get("percent of that with it sick")
                        .longValue())
                .isLessThanOrEqualTo(115);
    }

    @Test
    void unequalMachinesSetNothingAsideAndRunNothingTwice() {
        assertThat(play(Scenario.UNEQUAL, 1, 0).figures)
                .containsEntry("nodes set aside", 0)
                .containsEntry("executions", 16_276L);
    }

    @Test
    void promisesHoldWhileNodesAreSetAside() {
        assertThat(total(Scenario.SICK_CHAOS, FULL ? 1000 : 50, "nodes set aside"))
                .isGreaterThan(3);
    }
}
