package dev.knotwork.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FrameBudgetTest {
    private static final long PATIENT = 1_000_000;
    private static final long SECOND = 1_000_000_000;

    private final FrameBudget budget = FrameBudget.ofTrunks();

    @Test
    void aHubSendsNoMoreFramesToManyMachinesThanToFew() {
        int toFew = framesInASecond(FrameBudget.ofTrunks(), 20, PATIENT);
        assertThat(framesInASecond(FrameBudget.ofTrunks(), 200, PATIENT)).isBetween(toFew - 200, toFew + 200);
    }

    @Test
    void anUrgentFrameWaitsForNoRound() {
        framesInASecond(budget, 200, PATIENT);
        assertThat(budget.earliest(0, SECOND)).isLessThanOrEqualTo(SECOND);
    }

    @Test
    void aFloodOfUrgentFramesIsLimitedAndHoldsUpNoPatientOne() {
        assertThat(framesInASecond(budget, 200, 0)).isBetween(2_000, 6_000);
        assertThat(budget.earliest(PATIENT, SECOND)).isLessThanOrEqualTo(SECOND);
    }

    @Test
    void aFloodOfUrgentFramesHoldsUpNoHurriedOne() {
        framesInASecond(budget, 200, 0);
        for (int frame = 0; frame < 100; frame++) {
            assertThat(budget.earliest(FrameDraft.HURRIED_NANOS, SECOND)).isLessThanOrEqualTo(SECOND);
            budget.spend(FrameDraft.HURRIED_NANOS, SECOND);
        }
    }

    @Test
    void aFloodOfHurriedFramesIsLimitedAndLeavesRoomForUrgentOnes() {
        assertThat(framesInASecond(budget, 200, FrameDraft.HURRIED_NANOS)).isBetween(2_000, 6_000);
        assertThat(budget.earliest(0, SECOND)).isLessThanOrEqualTo(SECOND);
    }

    private static int framesInASecond(FrameBudget budget, int links, long patience) {
        int frames = 0;
        for (long now = 0; now < SECOND; now += 10_000) {
            for (int link = 0; link < links && budget.earliest(patience, now) <= now; link++) {
                budget.spend(patience, now);
                frames++;
            }
        }
        return frames;
    }
}
