package dev.knotwork.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.RunMessage.Allowance;
import dev.knotwork.protocol.Task;
import dev.knotwork.values.Key;
import java.util.ArrayList;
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
        assertThat(accepts(47 * RATE, 1, 47 * RATE, 16 * RATE, true)).isTrue();
        assertThat(accepts(150 * RATE, 1, 150 * RATE, 50 * RATE, false)).isTrue();
    }

    @Test
    void callsThatWaitAtBusyWorkersDoNotLetInMinutesMore() {
        assertThat(accepts(150 * RATE, 1, 150 * RATE, 50 * RATE, true)).isFalse();
    }

    @Test
    void aClientHearsOfAFallBeforeItCanPassItsLimit() {
        Backlog backlog = new Backlog();
        backlog.add(500, 0);
        List<Message> heard = new ArrayList<>();
        Allowed allowed = new Allowed(backlog, heard::add);
        allowed.tell(new Allowance(1, 1000, 1), 0);
        allowed.tick(() -> new Allowance(1, 600, 1), 1_000_000_000);
        assertThat(heard).endsWith(new Allowance(1, 600, 1));
    }

    private boolean accepts(long ownCalls, int runs, long allCalls, long dealtEach, boolean isBusy) {
        Backlog cluster = backlog(allCalls, RATE);
        Backlog own = backlog(ownCalls, runs == 1 ? RATE : 0);
        JobAdmission.Load load = new JobAdmission.Load(
                80,
                isBusy,
                new JobAdmission.Standing(1, runs, allCalls, 0),
                dealtEach,
                LongStream.generate(() -> dealtEach).limit(runs).summaryStatistics(),
                Optional.empty());
        return new JobAdmission(cluster, 1L << 30).refusal(own, job, load, 0).isEmpty();
    }

    private static Backlog backlog(long calls, int rate) {
        Backlog backlog = new Backlog();
        backlog.add(calls + rate, 0);
        for (int i = 0; i < rate; i++) {
            backlog.finishOne(0);
        }
        return backlog;
    }
}
