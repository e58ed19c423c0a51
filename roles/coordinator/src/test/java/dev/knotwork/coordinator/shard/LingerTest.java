package dev.knotwork.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.relay.Patience;
import org.junit.jupiter.api.Test;

class LingerTest {
    private static final long MILLIS = 1_000_000;
    private static final long MINUTE = 60_000 * MILLIS;

    /** A hub's patience, for workers with much work in hand and for workers with little. */
    private static final long AMPLE = 2 * MILLIS;

    private static final long BRISK = MILLIS / 8;

    private final Linger linger = new Linger(0);

    @Test
    void entriesAreFarApartOnceNoSlotHasIdledForLong() {
        assertThat(waitAfterAnEntry(0, AMPLE)).isEqualTo(16 * MILLIS);
        assertThat(waitAfterAnEntry(1600 * MILLIS, AMPLE)).isEqualTo(50 * MILLIS);
        assertThat(waitAfterAnEntry(MINUTE, AMPLE)).isEqualTo(120 * MILLIS);
    }

    @Test
    void anIdleSlotEndsTheWaitAndTheGaps() {
        waitAfterAnEntry(MINUTE, AMPLE);
        linger.hurry(0);
        assertThat(linger.due(MINUTE + 1)).isEqualTo(MINUTE + 1);
        assertThat(waitAfterAnEntry(MINUTE + 2, BRISK)).isEqualTo(MILLIS);
    }

    @Test
    void aSmallRunBesideALargeOneWaitsOnlyIfAnEntryHasJustLeft() {
        waitAfterAnEntry(MINUTE, AMPLE);
        linger.hurry(BRISK);
        assertThat(linger.due(MINUTE + MILLIS)).isEqualTo(MINUTE + 20 * MILLIS);
        linger.emptied();
        linger.hurry(BRISK);
        assertThat(linger.due(MINUTE + 30 * MILLIS)).isEqualTo(MINUTE + 31 * MILLIS);
    }

    @Test
    void aChainBesideOtherWorkWaitsForNoTimerAndLeavesTheGaps() {
        waitAfterAnEntry(MINUTE, AMPLE);
        assertThat(waitAfterAnEntry(MINUTE, Patience.AT_ONCE / 4)).isZero();
        assertThat(waitAfterAnEntry(MINUTE, AMPLE)).isEqualTo(120 * MILLIS);
    }

    @Test
    void oneIdleWorkerAmongManyBusyOnesOnlyNarrowsTheGap() {
        linger.addSenders(100);
        crowdLeaves(MINUTE);
        linger.hurry(0);
        assertThat(linger.due(MINUTE + 1)).isEqualTo(MINUTE + 40 * MILLIS);
        linger.hurry(Patience.AT_ONCE);
        assertThat(linger.due(MINUTE + 2)).isEqualTo(MINUTE + 2);
        assertThat(waitAfterAnEntry(MINUTE + 3, AMPLE)).isEqualTo(120 * MILLIS);
    }

    @Test
    void butItEndsTheWaitAmongFewOrWhenTheCrowdHasGone() {
        crowdLeaves(MINUTE);
        linger.hurry(0);
        assertThat(linger.due(MINUTE + 1)).isEqualTo(MINUTE + 1);

        linger.addSenders(100);
        crowdLeaves(2 * MINUTE);
        assertThat(waitAfterAnEntry(2 * MINUTE + 1, 0)).isZero();
    }

    private void crowdLeaves(long now) {
        for (int i = 0; i < 5000; i++) {
            linger.hurry(AMPLE);
        }
        var _ = linger.due(now);
        linger.sent(now);
        linger.emptied();
    }

    @Test
    void noPatienceIsTooLarge() {
        assertThat(waitAfterAnEntry(0, Long.MAX_VALUE)).isEqualTo(320 * MILLIS);
    }

    private long waitAfterAnEntry(long now, long patience) {
        linger.sent(now);
        linger.emptied();
        linger.hurry(patience);
        return linger.due(now) - now;
    }
}
