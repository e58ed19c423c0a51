package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.forget.MajorityClock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;

/** Open bugs in how results are dated. */
class KnownClockBugsTest {
    @Test
    @KnownBug("one-of-two-clocks-ahead")
    void oneOfTwoClocksDatesNothingAYearAhead() throws Exception {
        Instant now = Instant.parse("2027-01-05T10:00:00Z");
        MajorityClock clock = new MajorityClock(3, InstantSource.fixed(now), () -> 0);

        clock.heard("peer", now.plus(Duration.ofDays(365)).toEpochMilli());

        shows(() -> assertThat(clock.forDating().instant()).isEqualTo(now));
    }
}
