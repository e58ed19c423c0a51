package dev.knotwork.sim;

import static dev.knotwork.sim.Trials.FULL;
import static dev.knotwork.sim.Trials.total;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Random programs on workers that keep every call as a row for as long as they can. */
class RowChaosTest {
    @Test
    void duplicatesRunOnce() {
        assertThat(total(Scenario.CALM_ROWS, FULL ? 200 : 40, "rows")).isGreaterThan(1000);
    }

    @Test
    void promisesHoldUnderFaults() {
        assertThat(total(Scenario.ROWS, FULL ? 1000 : 120, "rows")).isGreaterThan(3000);
    }
}
