package dev.knotwork.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NightTest {
    /** An election takes two seconds, which bounds both figures from below. */
    @Test
    void aCutOfAFifthOfTheClusterCostsLittleMoreThanItsElections() {
        var figures = Trials.play(Scenario.CUT_NIGHT, 1, 5).figures;

        assertThat(figures.get("an analyst's longest wait").doubleValue()).isLessThan(5);
        assertThat(figures.get("seconds of work lost in the cut").doubleValue()).isLessThan(3);
        assertThat(figures.get("seconds of work lost after the heal").doubleValue())
                .isLessThan(1);
        assertThat(figures.get("caches that were emptied").longValue()).isZero();
    }

    /** The time is simulated, so the figure is the same on any machine. */
    @Test
    void aFewWorkersAreKeptBusyAndRunEachCallOnce() {
        var figures = new Trial(Scenario.NIGHT, 1, 4, null).run().figures;
        assertThat(figures.get("percent of the capacity used").doubleValue()).isGreaterThan(90);
        assertThat(figures.get("executions").longValue())
                .isEqualTo(figures.get("calls").longValue());
    }

    @Test
    void theEndOfDealingDoesNotFillTheHubs() {
        var figures = new Trial(Scenario.SHORT_NIGHT, 1, 0, null).run().figures;
        assertThat(figures.get("percent of the capacity used").doubleValue()).isGreaterThan(67);
        assertThat(figures.get("percent of the calls scattered").doubleValue()).isLessThan(2);
    }

    @Test
    void workersGoOnWhileTheControlLeaderIsReplaced() {
        assertThat(LongStream.rangeClosed(1, 4)
                        .mapToObj(seed -> new Trial(Scenario.LEADERLESS, seed, 0, null).run().figures)
                        .map(figures -> figures.get("percent busy meanwhile"))
                        .filter(Objects::nonNull))
                .isNotEmpty()
                .allSatisfy(percent -> assertThat(percent.doubleValue()).isGreaterThan(80));
    }
}
