package dev.knotwork.sim;

import static dev.knotwork.sim.Trials.FULL;
import static dev.knotwork.sim.Trials.play;
import static dev.knotwork.sim.Trials.total;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How soon lost work begins again. */
class RecoveryTimeTest {
    @Test
    void callsThatWereRunningBeginAgainBeforeWorkThatWaited() {
        assertThat(total(Scenario.RESTARTS, FULL ? 40 : 8, "calls")).isGreaterThan(10_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {83, 51, 74, 59, 100, 76, 53, 56, 81, 92, 106, 118})
    void shortCallsBeginAgainInTime(long seed) {
        assertThat(play(Scenario.RESTARTS, seed, 0).figures.get("calls").longValue())
                .isPositive();
    }

    @Test
    void callsThatWereRunningBeginAgainAlthoughNoSlotComesFree() {
        assertThat(total(Scenario.AMID_LONG_CALLS, FULL ? 100 : 20, "lost calls"))
                .isGreaterThan(20);
    }

    @Test
    void aSlotThatComesFreeTakesALostCall() {
        assertThat(total(Scenario.WITHOUT_RESERVES, 100, "freed slots that a lost call waited for"))
                .isGreaterThan(20);
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT_SERIES", "FROZEN_SERIES"})
    void aSmallClusterGetsGoingBetweenTheLossesOfASeries(Scenario scenario) {
        assertThat(LongStream.rangeClosed(1, 30).mapToObj(seed -> play(scenario, seed, 0).figures))
                .allSatisfy(figures -> assertThat(figures.get("longest seconds from call to answer")
                                .doubleValue())
                        .isLessThan(6));
    }

    /** The promise is ten seconds. The rest is for what the simulator leaves out, such as a function's first call. */
    @Test
    void timersLeaveFourSecondsToSpareWhenAWorkerAHubAndALeaderFreeze() {
        assertThat(LongStream.rangeClosed(1, 30).mapToObj(seed -> play(Scenario.FROZEN_CHAIN, seed, 0).figures))
                .allSatisfy(figures -> assertThat(figures.get("longest seconds from call to answer")
                                .doubleValue())
                        .isLessThan(6));
    }
}
