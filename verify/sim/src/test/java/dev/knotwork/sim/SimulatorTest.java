package dev.knotwork.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The quick set. A failure's message has the command that replays it. */
class SimulatorTest {
    private static final boolean FULL = Boolean.getBoolean("knotwork.full");

    private static Trial play(Scenario scenario, long seed, int workers) {
        return new Trial(scenario, seed, workers, null).run();
    }

    private static long total(Scenario scenario, int seeds, String figure) {
        return LongStream.rangeClosed(1, seeds)
                .map(seed -> play(scenario, seed, 0).figures.get(figure).longValue())
                .sum();
    }

    @Test
    void aSeedHasOneHistory() {
        for (long seed = 1; seed <= 4; seed++) {
            long history = play(Scenario.CHAOS, seed, 0).digest();
            assertThat(play(Scenario.CHAOS, seed, 0).digest()).isEqualTo(history);
            assertThat(play(Scenario.CHAOS, seed + 4, 0).digest()).isNotEqualTo(history);
        }
    }

    @Test
    void promisesHoldWithoutFaults() {
        assertThat(total(Scenario.CALM, FULL ? 500 : 60, "calls")).isGreaterThan(1000);
    }

    @Test
    void promisesHoldUnderFaults() {
        assertThat(total(Scenario.CHAOS, FULL ? 2000 : 300, "faults")).isGreaterThan(200);
    }

    @Test
    void promisesHoldUnderFaultsWithSeveralStripes() {
        assertThat(total(Scenario.STRIPES, FULL ? 500 : 30, "faults")).isGreaterThan(50);
    }

    @Test
    void twentyThousandCallersOnEightHundredWorkersCauseOneExecution() {
        assertThat(play(Scenario.HOT_KEY, 1, 0).figures)
                .containsEntry("executions of the key", 1)
                .containsEntry("requests at its shard", 10);
    }

    @Test
    void moreParentsWaitThanThereAreSlots() {
        Map<String, Number> figures = play(Scenario.DEEP, 1, FULL ? 0 : 160).figures;
        assertThat(figures.get("most parents waiting").intValue())
                .isGreaterThan(figures.get("slots").intValue());
    }

    @Test
    void fiftyThousandCallersOutliveTheirWorkerItsHubAndTheShardsLeader() {
        assertThat(play(Scenario.LOST_PATH, 1, FULL ? 0 : 160).figures).containsEntry("calls", 50_002);
    }

    @Test
    void callsThatWereRunningBeginAgainBeforeWorkThatWaited() {
        assertThat(total(Scenario.RESTARTS, FULL ? 40 : 8, "calls")).isGreaterThan(10_000);
    }

    @Test
    void aLostCallTakesTheFirstSlotThatComesFreeAnywhere() {
        assertThat(total(Scenario.AMID_LONG_CALLS, FULL ? 100 : 20, "lost calls"))
                .isGreaterThan(20);
    }

    @Test
    void shortCallsOutrunAPartitionThatSpreads() {
        assertThat(play(Scenario.SPREAD, 2, 0).figures).containsEntry("workers given a strong suspect", 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT_SERIES", "FROZEN_SERIES"})
    void aSmallClusterGetsGoingBetweenTheLossesOfASeries(Scenario scenario) {
        assertThat(LongStream.rangeClosed(1, 30).mapToObj(seed -> play(scenario, seed, 0).figures))
                .allSatisfy(figures -> assertThat(figures.get("longest seconds from call to answer")
                                .doubleValue())
                        .isLessThan(6));
    }

    @Test
    void oneCallFillsEightHundredWorkers() {
        assertThat(play(Scenario.FILL, 1, 0).figures).containsKey("seconds until 95% are busy");
    }

    @Test
    void aGridFinishesUnderATinyBudget() {
        assertThat(play(Scenario.GRID, 1, 0).figures).containsEntry("executions", 10_000L);
    }

    @ParameterizedTest
    @EnumSource(names = {"WAVEFRONT", "LOPSIDED", "GATE"})
    void oneCallIsSharedEvenly(Scenario scenario) {
        Number off = play(scenario, 1, 8).figures.get("percent by which a worker's executions are off the mean");
        assertThat(off.intValue()).isLessThanOrEqualTo(15);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3, 4})
    void aLopsidedTreeIsSharedEvenlyWhateverTheSeed(long seed) {
        Number off =
                play(Scenario.LOPSIDED, seed, 8).figures.get("percent by which a worker's executions are off the mean");
        assertThat(off.intValue()).isLessThanOrEqualTo(15);
    }

    @ParameterizedTest
    @EnumSource(names = {"FEW_LONG", "LATE", "ROUNDS"})
    void aShortMapUsesAllTheSlots(Scenario scenario) {
        Number used = play(scenario, 1, 0).figures.get("percent of the slots' time used");
        assertThat(used.intValue()).isGreaterThanOrEqualTo(80);
    }

    @Test
    void aCycleEndsInAnErrorWhereverItIsEntered() {
        assertThat(play(Scenario.CYCLE, 1, 0).figures).containsEntry("calls", 50);
    }
}
