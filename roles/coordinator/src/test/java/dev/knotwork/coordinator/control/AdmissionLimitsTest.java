package dev.knotwork.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Task;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Eighty slots finish a thousand calls a second. */
class AdmissionLimitsTest {
    private static final int RATE = 1000;

    private final Job job = new Job(new Change.Added(
            1, 1, PackedTasks.encode(List.of(new Task(new Key(1, 1), "f", new byte[1], 0, null)), List.of())));

    @Test
    void busySlotsTakeAboutTenSecondsOfWorkHoweverManyCallsAreDealt() {
        assertThat(accepts(500, 20, 10 * RATE, 500, true)).isTrue();
        assertThat(accepts(700, 20, 14 * RATE, 700, true)).isFalse();
    }

    @Test
    void dealtCallsThatLeaveTheSlotsIdleAreNoOverload() {
        assertThat(accepts(700, 20, 14 * RATE, 700, false)).isTrue();
    }

    @Test
    void aRunThatHasJustBegunGetsItsPart() {
        assertThat(accepts(400, 20, 14 * RATE, 700, true)).isTrue();
    }

    @Test
    void aLoneRunMeetsOnlyItsOwnLimit() {
        assertThat(accepts(150 * RATE, 1, 150 * RATE, 50 * RATE, true)).isTrue();
    }

    private boolean accepts(long ownCalls, int runs, long allCalls, long dealtEach, boolean isBusy) {
        Backlog cluster = new Backlog();
        cluster.add(allCalls + RATE, 0);
        for (int i = 0; i < RATE; i++) {
            cluster.finishOne(0);
        }
        Backlog own = new Backlog();
        own.add(ownCalls, 0);
        JobAdmission.Load load = new JobAdmission.Load(
                80,
                isBusy,
                new JobAdmission.Standing(1, runs, allCalls, 0),
                dealtEach,
                LongStream.generate(() -> dealtEach).limit(runs).summaryStatistics(),
                Optional.empty());
        return new JobAdmission(cluster, 1L << 30).refusal(own, job, load, 0).isEmpty();
    }
}
