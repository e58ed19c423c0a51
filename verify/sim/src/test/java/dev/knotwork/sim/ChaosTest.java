package dev.knotwork.sim;

import static dev.knotwork.sim.Trials.FULL;
import static dev.knotwork.sim.Trials.total;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Random programs under random faults. */
class ChaosTest {
    @Test
    void promisesHoldUnderFaults() {
        assertThat(total(Scenario.CHAOS, FULL ? 2000 : 300, "faults")).isGreaterThan(200);
    }
}
