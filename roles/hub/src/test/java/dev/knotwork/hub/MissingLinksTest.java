package dev.knotwork.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissingLinksTest {
    private static final long SECOND = 1_000_000_000;
    private static final Address ONE = new Address("one", 1);
    private static final Address OTHER = new Address("other", 1);

    private final MissingLinks missing = new MissingLinks();

    @Test
    void aMemberIsMissedAfterThreeSeconds() {
        assertThat(missing.look(List.of(ONE), SECOND)).isEmpty();
        assertThat(missing.look(List.of(ONE, OTHER), 2 * SECOND)).isEmpty();
        assertThat(missing.look(List.of(ONE, OTHER), 3 * SECOND)).containsExactly(ONE);
    }

    @Test
    void aHubThatWasTooBusyToLookMissesNobodyForThat() {
        assertThat(missing.look(List.of(ONE), 7 * SECOND)).isEmpty();
        assertThat(missing.look(List.of(ONE), 14 * SECOND)).isEmpty();
    }

    @Test
    void linksThatAreReplacedInTurnAreNeverMissed() {
        for (int second = 1; second < 10; second++) {
            assertThat(missing.look(List.of(second % 2 == 0 ? ONE : OTHER), second * SECOND))
                    .isEmpty();
        }
    }
}
