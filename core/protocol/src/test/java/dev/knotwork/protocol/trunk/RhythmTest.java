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
    void laterWordsWaitForTheNextRequestUnlessTheyAreUrgentOrTheHubHasFallenSilent() {
        rhythm.asked(0);
        assertThat(rhythm.patienceFor(PATIENCE, 0)).isEqualTo(PATIENCE);

        assertThat(rhythm.patienceFor(PATIENCE, 4 * MILLI)).isEqualTo(20 * MILLI);
        assertThat(rhythm.patienceFor(0, 4 * MILLI)).isZero();
        assertThat(rhythm.patienceFor(FrameDraft.HURRIED_NANOS, 4 * MILLI)).isEqualTo(FrameDraft.HURRIED_NANOS);
        assertThat(rhythm.patienceFor(PATIENCE, 24 * MILLI)).isEqualTo(PATIENCE);
    }
}
