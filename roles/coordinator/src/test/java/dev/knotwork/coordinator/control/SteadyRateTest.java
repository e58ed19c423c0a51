package dev.knotwork.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SteadyRateTest {
    private final SteadyRate rate = new SteadyRate();
    private long count;
    private long now;

    /** Returns the rate at the end. */
    private double pass(int seconds, int perSecond) {
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            now += 100_000_000;
            count += perSecond / 10;
            rate.note(count, now);
        }
        return rate.perSecond(count, now);
    }

    @Test
    void itIsUnknownDuringAStallAndOwesNothingToItAfterwards() {
        assertThat(pass(40, 100)).isBetween(99.0, 101.0);
        assertThat(pass(28, 0)).isZero();
        assertThat(pass(1, 100)).isZero();
        assertThat(pass(5, 100)).isBetween(99.0, 101.0);
    }

    @Test
    void answersThatComeInWavesHaveARate() {
        for (int wave = 0; wave < 6; wave++) {
            pass(1, 100);
            double between = pass(9, 0);
            if (wave > 2) {
                assertThat(between).isBetween(9.0, 12.0);
            }
        }
    }
}
