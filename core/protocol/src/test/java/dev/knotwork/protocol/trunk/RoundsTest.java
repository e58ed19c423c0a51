package dev.knotwork.protocol.trunk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.relay.Patience;
import org.junit.jupiter.api.Test;

class RoundsTest {
    private static final long MILLI = 1_000_000;
    private static final long AMPLE = 5 * MILLI;

    private final Rounds rounds = new Rounds();
    private long now;

    @Test
    void roundsGrowWithTheMachinesAndWithTheTimeThatBulkHasFlowed() {
        assertThat(roundAfter(100, 70)).isZero();
        assertThat(roundAfter(540, 70)).isEqualTo(20 * MILLI);
        assertThat(roundAfter(5000, 70)).isEqualTo(Rounds.LONGEST_NANOS);
        assertThat(roundAfter(100, 20)).isEqualTo(12 * MILLI);
        assertThat(roundAfter(100, 5)).isZero();
    }

    @Test
    void wordsInAHurryAmidTheBulkLeaveThemAsTheyAre() {
        roundAfter(5000, 70);
        rounds.note(0, now + MILLI);
        rounds.note(Patience.AT_ONCE, now + 20 * MILLI);
        assertThat(rounds.due()).isEqualTo(now + Rounds.LONGEST_NANOS);
    }

    @Test
    void workersThatRunShortEndTheRoundAndItsGrowth() {
        roundAfter(5000, 70);
        now += 20 * MILLI;
        rounds.note(0, now);
        assertThat(rounds.due()).isEqualTo(now);
        assertThat(roundAfter(100, 70)).isZero();
    }

    @Test
    void soDoesAPause() {
        roundAfter(5000, 70);
        now += 200 * MILLI;
        assertThat(roundAfter(100, 70)).isZero();
    }

    /** The length of a round that begins after bulk has flowed for so much longer. */
    private long roundAfter(int millis, int machines) {
        rounds.note(AMPLE, now);
        for (int i = 0; i < millis; i++) {
            now += MILLI;
            rounds.note(AMPLE, now);
        }
        rounds.begin(machines, now);
        return rounds.due() - now;
    }
}
