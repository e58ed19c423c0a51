package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.forget.MajorityClock;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MajorityClockTest {
    private static final long TRUE = 1_800_000_000_000L;
    private static final long DAY = TimeUnit.DAYS.toMillis(1);

    private long local = TRUE;
    private long nanos;
    private final MajorityClock clock = new MajorityClock(5, () -> Instant.ofEpochMilli(local), () -> nanos);

    private void hear(long... times) {
        for (int peer = 0; peer < times.length; peer++) {
            clock.heard(peer, times[peer]);
        }
    }

    @Test
    void twoWrongClocksOfFiveDecideNothing() {
        local = TRUE + 30 * DAY;
        hear(TRUE + 30 * DAY, TRUE, TRUE, TRUE);

        assertThat(clock.forDating().millis()).isEqualTo(TRUE);
        assertThat(clock.forForgetting().millis()).isEqualTo(TRUE);
        assertThat(clock.trouble().orElseThrow()).contains("43,200 minutes ahead");
    }

    @Test
    void aBareMajorityThatDisagreesErrsTowardsKeeping() {
        hear(TRUE - DAY, TRUE + DAY);

        assertThat(clock.isAgreed()).isFalse();
        assertThat(clock.forDating().millis()).isEqualTo(TRUE + DAY);
        assertThat(clock.forForgetting().millis()).isEqualTo(TRUE - DAY);
        assertThat(clock.trouble()).isEmpty();
    }

    @Test
    void oneClockThatIsAheadOfTheRestOfABareMajorityDatesNothing() {
        hear(TRUE, TRUE + 365 * DAY);

        assertThat(clock.isAgreed()).isFalse();
        assertThat(clock.forDating().millis()).isEqualTo(TRUE);
    }

    @Test
    void clocksThatWereNeverWrongTogetherAreNoMajority() {
        hear(TRUE, TRUE, TRUE, TRUE);
        clock.heard(0, TRUE + DAY);
        clock.heard(1, TRUE + DAY);
        nanos += 1_000_000;
        clock.heard(2, TRUE + DAY);
        assertThat(clock.forForgetting().millis()).isLessThan(TRUE + DAY);

        hear(TRUE + DAY, TRUE + DAY, TRUE + DAY);
        assertThat(clock.forForgetting().millis()).isEqualTo(TRUE + DAY);
    }

    @Test
    void norIsTheLocalOneWithThoseOfDeadPeers() {
        hear(TRUE + DAY, TRUE + DAY, TRUE, TRUE);
        nanos += 1_000_000;
        local = TRUE + DAY;
        assertThat(clock.forForgetting().millis()).isLessThan(TRUE + DAY);
    }

    @Test
    void aMinorityFindsNothingOld() {
        hear(TRUE);

        assertThat(clock.forForgetting().millis()).isZero();
    }

    @Test
    void readingsOutlastAJumpOfTheLocalClock() {
        hear(TRUE, TRUE, TRUE);
        nanos += TimeUnit.DAYS.toNanos(1);
        local = 0;

        assertThat(clock.forDating().millis()).isEqualTo(TRUE + DAY);
        assertThat(clock.trouble().orElseThrow()).contains("behind");
    }
}
