package dev.knotwork.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CrampedLatticeTest {
    /** The time is simulated. With the memory full of cells that cannot end yet, it takes 95 s. */
    @Test
    void aLatticeThatIsLargerThanTheMemoryKeepsManyRowsGoing() {
        var figures = Trials.play(Scenario.CRAMPED, 1, 0).figures;
        assertThat(figures.get("seconds").doubleValue()).isLessThan(45);
        assertThat(figures.get("executions").longValue()).isEqualTo(301 * 301);
    }
}
