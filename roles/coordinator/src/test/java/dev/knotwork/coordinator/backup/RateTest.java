package dev.knotwork.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RateTest {
    @Test
    void waitsAddUpAndALongPauseEarnsLittle() {
        Rate rate = new Rate(1000);
        long later = System.nanoTime() + Duration.ofHours(1).toNanos();

        assertThat(rate.charge(1000, later)).isEqualTo(Duration.ofMillis(900));
        assertThat(rate.charge(500, later)).isEqualTo(Duration.ofMillis(1400));
    }
}
