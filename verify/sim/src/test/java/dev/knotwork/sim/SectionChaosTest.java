package dev.knotwork.sim;

import static dev.knotwork.sim.Trials.FULL;
import static dev.knotwork.sim.Trials.total;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Random programs on workers that send every claim in a section. */
class SectionChaosTest {
    @Test
    void duplicatesRunOnce() {
        assertThat(total(Scenario.CALM_SECTIONS, FULL ? 200 : 40, "executions")).isPositive();
    }

    @Test
    void promisesHoldUnderFaults() {
        assertThat(total(Scenario.SECTIONS, FULL ? 1000 : 120, "faults")).isGreaterThan(80);
    }
}
