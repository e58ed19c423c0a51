package dev.knotwork.sim;

import static dev.knotwork.sim.Trials.play;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How evenly one call is shared out. */
class BalanceTest {
    @ParameterizedTest
    @EnumSource(names = {"WAVEFRONT", "PLAIN_GRID", "LOPSIDED", "GATE"})
    void oneCallIsSharedEvenly(Scenario scenario) {
        Number off = play(scenario, 1, 8).figures.get("percent by which a worker's executions are off the mean");
        assertThat(off.intValue()).isLessThanOrEqualTo(15);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3, 4, 5, 6})
    void itemsThatWaitForOneCallAreSharedEvenlyWhateverTheSeed(long seed) {
        Number off =
                play(Scenario.GATE, seed, 8).figures.get("percent by which a worker's executions are off the mean");
        assertThat(off.intValue()).isLessThanOrEqualTo(15);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3, 4})
    void aLopsidedTreeIsSharedEvenlyWhateverTheSeed(long seed) {
        Number off =
                play(Scenario.LOPSIDED, seed, 8).figures.get("percent by which a worker's executions are off the mean");
        assertThat(off.intValue()).isLessThanOrEqualTo(15);
    }

    @Test
    void aTreeOfPlainCallsLeavesNoTail() {
        Number used = play(Scenario.PLAIN_TREE, 1, 8).figures.get("percent of the slots' time used");
        assertThat(used.intValue()).isGreaterThanOrEqualTo(80);
    }

    @ParameterizedTest
    @EnumSource(names = {"FEW_LONG", "LATE", "ROUNDS"})
    void aShortMapUsesAllTheSlots(Scenario scenario) {
        Number used = play(scenario, 1, 0).figures.get("percent of the slots' time used");
        assertThat(used.intValue()).isGreaterThanOrEqualTo(80);
    }
}
