package dev.knotwork.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The time is simulated. With a window for each run, ten runs have ten times the live calls, and waits break P4. */
class RerunsTest {
    private static final String LIVE = "most live calls on a worker";
    private static final String RATE = "results a second";

    @Test
    void tenRunsBehindASlowShardLoadAWorkerNoMoreThanOneDoes() {
        var one = Trials.play(Scenario.ONE_RERUN, 1, 0).figures;
        var ten = Trials.play(Scenario.TEN_RERUNS, 1, 0).figures;
        assertThat(ten.get(LIVE).doubleValue()).isLessThan(1.5 * one.get(LIVE).doubleValue());
        assertThat(ten.get(RATE).doubleValue())
                .isGreaterThan(0.9 * one.get(RATE).doubleValue());
        assertThat(ten.get("longest turn of a worker, in ms").longValue()).isLessThan(100);
        assertThat(ten.get("an analyst's longest wait").doubleValue()).isLessThan(10);
    }

    @Test
    void equalUsersGetEqualSharesWhileTheSlotsWaitForTheServers() {
        Trial trial = new Trial(Scenario.TEN_RERUNS, 1, 0, null);
        Overload.afar(trial);
        assertThat(trial.figures
                        .get("the least served run's calls, in percent of the most served's")
                        .longValue())
                .isGreaterThan(80);
    }
}
