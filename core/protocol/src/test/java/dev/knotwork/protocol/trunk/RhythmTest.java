package dev.knotwork.protocol.trunk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.FrameDraft;
import org.junit.jupiter.api.Test;

class RhythmTest {
    private static final long MILLI = 1_000_000;
    private static final long PATIENCE = 2 * MILLI;

    private final Rhythm rhythm = new Rhythm();

    @Test
    void answersToARequestWaitNoLongerThanBeforeHoweverLateTheyCome() {
        rhythm.asked(0);
        assertThat(rhythm.patienceFor(PATIENCE, 9 * MILLI)).isEqualTo(PATIENCE);
        assertThat(rhythm.patienceFor(PATIENCE, 10 * MILLI)).isEqualTo(PATIENCE);
    }

    @Test
    void aRoundGetsOneAnswerAndLaterWordsAreKeptForTheNext() {
        long round = 0;
        for (int i = 0; i < 30; i++) {
            round += 40 * MILLI;
            rhythm.roundCame(round);
            rhythm.roundCame(round + 1000);
        }
        assertThat(rhythm.keepUntil(PATIENCE, round + MILLI)).isEqualTo(round + 9 * MILLI);
        assertThat(rhythm.keepUntil(PATIENCE, round + 8 * MILLI)).isEqualTo(round + 9 * MILLI);
        assertThat(rhythm.keepUntil(PATIENCE, round + 10 * MILLI)).isBetween(round + 59 * MILLI, round + 60 * MILLI);
        assertThat(rhythm.keepUntil(MILLI / 4, round + MILLI)).isEqualTo(round + MILLI);
        assertThat(rhythm.keepUntil(PATIENCE, round + 70 * MILLI)).isLessThan(round + 70 * MILLI);
    }

    @Test
    void laterWordsWaitForTheNextRequestUnlessTheyAreUrgentOrTheHubHasFallenSilent() {
        rhythm.asked(0);
        assertThat(rhythm.patienceFor(PATIENCE, 0)).isEqualTo(PATIENCE);

        assertThat(rhythm.patienceFor(PATIENCE, 4 * MILLI)).isEqualTo(20 * MILLI);
        assertThat(rhythm.patienceFor(0, 4 * MILLI)).isZero();
        assertThat(rhythm.patienceFor(FrameDraft.HURRIED_NANOS, 4 * MILLI)).isEqualTo(FrameDraft.HURRIED_NANOS);
        assertThat(rhythm.patienceFor(PATIENCE, 24 * MILLI)).isEqualTo(PATIENCE);
    }
}
