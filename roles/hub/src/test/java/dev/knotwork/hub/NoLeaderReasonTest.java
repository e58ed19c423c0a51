package dev.knotwork.hub;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NoLeaderReasonTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void aCoordinatorsAccountReplacesTheUsualAdviceForAsLongAsItIsRepeated() {
        NoLeaderReason reason = new NoLeaderReason();
        assertThat(reason.text(0)).contains("majority");
        for (long now = SECOND; now <= 9 * SECOND; now += SECOND) {
            reason.heard("One waits.", now);
            reason.heard("Another waits.", now);
            assertThat(reason.text(now)).isEqualTo("The cluster has no leader. One waits.");
        }
        assertThat(reason.text(12 * SECOND)).contains("majority");
    }
}
