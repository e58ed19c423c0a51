package dev.knotwork.sim;

import static dev.knotwork.sim.Trials.play;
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

    @Test
    void itemsThatWaitForOneCallAreSharedEvenlyWhateverTheSeed() {
        int worst = LongStream.rangeClosed(2, 6)
                .mapToObj(seed -> play(Scenario.GATE, seed, 8).figures)
                .mapToInt(figures -> figures.get("percent by which a worker's executions are off the mean")
                        .intValue())
                .max()
                .orElseThrow();

        assertThat(worst).as("If the bug is fixed, make this an ordinary test").isGreaterThan(15);
        abort("Known bug gated-items-stay-together: a worker is " + worst + "% off the mean");
    }

    private static void showsLateWork(Scenario scenario, LongStream seeds) {
        Throwable miss = catchThrowable(() -> seeds.forEach(seed -> new Trial(scenario, seed, 0, null).run()));

        assertThat(miss).as("If the bug is fixed, make this an ordinary test").hasMessageContaining("P4: ");
        abort("Known bug 7.1: " + miss.getMessage());
    }
}
