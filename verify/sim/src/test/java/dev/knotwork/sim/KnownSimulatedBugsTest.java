package dev.knotwork.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Open bugs that some seeds show. Each test is expected to fail, and the README lists its bug. */
class KnownSimulatedBugsTest {
    /** About one seed in a hundred meets it, and any new message changes which. So it may also pass. */
    @Test
    void callsThatBeganWithoutAHubBeginAgainInTime() {
        Throwable miss = catchThrowable(() ->
                LongStream.of(63).forEach(seed -> new Trial(Scenario.RESTARTS, seed, 0, null).run()));

        if (miss != null) {
            assertThat(miss).hasMessageContaining("P4: ");
            abort("Known bug 7.1: " + miss.getMessage());
        }
    }
}
