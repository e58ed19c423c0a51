package dev.knotwork.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The time is simulated. A small call takes 160 ms on the idle cluster, and tens of seconds if it queues with the night. */
class AnalystsTest {
    @ParameterizedTest
    @EnumSource(names = {"FULL_HUB", "FULL_SHARD"})
    void aSmallCallWaitsForNoSaturatedServer(Scenario scenario) {
        var figures = Trials.play(scenario, 1, 0).figures;
        assertThat(figures.get("longest ms beside the night").longValue()).isLessThan(500);
    }

    /** The pause takes a second, and the calls on that worker wait for it. */
    @Test
    void norDoesItOnceAWorkerHasBeenLate() {
        var figures = Trials.play(Scenario.FULL_SHARD_AMID_PAUSES, 1, 0).figures;
        assertThat(figures.get("longest ms beside the night").longValue()).isLessThan(1500);
    }

    /** The new leader grants nothing until it has heard what is held, for three seconds at most. Its line is longer. */
    @Test
    void norDoesItWaitForTheLineOfASlowNewLeader() {
        var figures = Trials.play(Scenario.FULL_NEW_LEADER, 1, 0).figures;
        assertThat(figures.get("longest ms beside the night").longValue()).isLessThan(3500);
    }
}
