package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PulseTest {
    /** Otherwise a node that has just started would pass for a sound one on another machine. */
    @Test
    void theFirstPulseNamesItsCores() {
        assertThat(PulseThread.latest().cores()).isEqualTo(RunQueues.cores());
    }

    @Test
    void onlyCoresThatOthersTakeCountAsLacking() {
        assertThat(RunQueues.servedShare(2, 30, 2))
                .as("it crowds its own cores")
                .isOne();
        assertThat(RunQueues.servedShare(0.001, 0.05, 2)).as("it wants little").isGreaterThan(0.9);
        assertThat(RunQueues.servedShare(0.2, 7.8, 2)).isBetween(0.09, 0.11);
    }
}
