package dev.knotwork.sim;

import static dev.knotwork.sim.Trials.FULL;
import static dev.knotwork.sim.Trials.play;
import static dev.knotwork.sim.Trials.total;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.HeldNames;
import java.lang.ref.Reference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Forgetting and mending, amid runs and faults. */
class UpkeepTest {
    private static final int SEEDS = FULL ? 500 : 50;

    @Test
    void promisesHoldThroughForgettings() {
        assertThat(total(Scenario.FORGETTING, SEEDS, "contents gone")).isGreaterThan(SEEDS);
    }

    @ParameterizedTest
    @EnumSource(names = {"ANSWERS_BEHIND", "ANSWERS_SENT"})
    void answersOnASlowLinkKeepTheirContent(Scenario scenario) {
        assertThat(total(scenario, SEEDS / 10, "answers behind")).isGreaterThan(10L * SEEDS);
    }

    @Test
    void promisesHoldThroughMendings() {
        assertThat(total(Scenario.MENDING, SEEDS, "dangling names ended")).isGreaterThan(SEEDS / 2);
    }

    @ParameterizedTest
    @EnumSource(names = {"FORGETTING", "MENDING", "ANSWERS_BEHIND"})
    void aSeedHasOneHistoryOnRealStores(Scenario scenario) {
        assertThat(play(scenario, 1, 0).digest()).isEqualTo(play(scenario, 1, 0).digest());
    }

    @Test
    void aNameThatAnEarlierTrialLeftInTheJvmChangesNoHistory() {
        long digest = play(Scenario.FORGETTING, 1, 0).digest();
        Key left = new Key(1, 2);
        HeldNames.hold(left);

        try {
            assertThat(play(Scenario.FORGETTING, 1, 0).digest()).isEqualTo(digest);
        } finally {
            Reference.reachabilityFence(left);
        }
    }
}
