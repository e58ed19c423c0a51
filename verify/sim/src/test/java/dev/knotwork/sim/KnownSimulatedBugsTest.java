package dev.knotwork.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Open bugs that some seeds show. Each test is expected to fail, and the README lists its bug. */
class KnownSimulatedBugsTest {
    @Test
    void callsThatBeganWithoutAHubBeginAgainInTime() {
        showsLateWork(Scenario.RESTARTS, LongStream.of(63));
    }

    private static void showsLateWork(Scenario scenario, LongStream seeds) {
        Throwable miss = catchThrowable(() -> seeds.forEach(seed -> new Trial(scenario, seed, 0, null).run()));

        assertThat(miss).as("If the bug is fixed, make this an ordinary test").hasMessageContaining("P4: ");
        abort("Known bug 7.1: " + miss.getMessage());
    }
}
