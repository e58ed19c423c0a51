package dev.knotwork.worker.slot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.knotwork.protocol.WorkMessage;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four slots on a made-up clock, which moves by a millisecond at a time. */
class UserSharesTest {
    private static final long MILLI = 1_000_000;
    private static final int SLOTS = 4;
    private static final int MINUTE = 60_000;

    private final UserShares users = new UserShares(SLOTS, SLOTS, 0);
    private final List<Slot> slots =
            IntStream.range(0, SLOTS).mapToObj(Slot::new).toList();
    private Run[] runs = {};
    private long now;

    private static final class Run implements UserShares.Member {
        final UserShares.Stake stake = new UserShares.Stake();
        final long[] shares = new long[SLOTS];
        long stepMillis;
        long steps = Long.MAX_VALUE;
        long hadMillis;

        @Override
        public long share(int slot, long floor) {
            shares[slot] = Math.max(shares[slot], floor);
            return shares[slot];
        }

        @Override
        public UserShares.Stake stake() {
            return stake;
        }

        @Override
        public boolean hasWork() {
            return steps > 0;
        }

        @Override
        public boolean hasPlenty() {
            return steps > 100;
        }

        @Override
        public boolean hasLost() {
            return false;
        }
    }

    private final class Slot {
        final int index;
        final ShareMeter meter;
        Run run;
        long since;

        Slot(int index) {
            this.index = index;
            meter = new ShareMeter(users, index);
        }

        void tick() {
            if (run != null) {
                boolean ends = now - since >= run.stepMillis * MILLI;
                run.hadMillis++;
                run.shares[index] += MILLI;
                meter.count(run, since, now, ends && !run.hasWork());
                run = ends ? null : run;
            }
            if (run == null && (run = meter.choose(runs, Run::hasWork, false, now)) != null) {
                run.steps--;
                since = now;
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "4, 1, 900", "4, 900, 1", "4, 50, 50", "0.25, 7, 300", "240, 2, 900"})
    void aShareHoldsBesideThirtyRuns(double weight, int ownMillis, int othersMillis) {
        Run night = start("night", weight, ownMillis);
        pass(10_000);
        IntStream.range(0, 30).forEach(_ -> start("ann", 1, othersMillis));
        assertThat(partOf(night, MINUTE)).isCloseTo(weight / (weight + 1), within(0.05));
        assertThat(partOf(night, MINUTE)).isCloseTo(weight / (weight + 1), within(0.05));
    }

    @Test
    void aUsersRunsShareEqually() {
        start("night", 1, 5);
        start("ann", 1, 20);
        assertThat(partOf(start("ann", 1, 1), MINUTE)).isCloseTo(0.25, within(0.02));
    }

    @Test
    void whatWasNotWantedGoesToOthersAndIsNotOwed() {
        Run night = start("night", 4, 5);
        night.steps = 0;
        Run ann = start("ann", 1, 5);
        assertThat(partOf(ann, 5 * MINUTE)).isGreaterThan(0.99);
        night.steps = Long.MAX_VALUE;
        assertThat(partOf(ann, MINUTE)).isCloseTo(0.2, within(0.02));
    }

    @Test
    void longCallsArePaidBackEvenByAnotherRunAndAfterALull() {
        Run night = start("night", 1, 5);
        Run slow = start("ann", 1, 20_000);
        night.steps = 0;
        slow.steps = SLOTS;
        pass(2);
        night.steps = Long.MAX_VALUE;
        pass(20_000);
        users.leave(slow.stake);
        start("ann", 1, 5);
        night.steps = 0;
        pass(50);
        night.steps = Long.MAX_VALUE;
        assertThat(partOf(night, 19_000)).isGreaterThan(0.9);
        assertThat(partOf(night, MINUTE)).isCloseTo(0.5, within(0.05));
    }

    @Test
    void aSmallCallDoesNotWaitForItsUsersTurn() {
        start("night", 240, 2);
        IntStream.range(0, 30).forEach(_ -> start("ann", 1, 50));
        Run small = start("ann", 1, 1);
        small.steps = 0;
        for (int call = 0; call < 50; call++) {
            pass(1500);
            long began = now;
            for (int step = 0; step < 24; step++) {
                small.steps = 1;
                while (small.hasWork()) {
                    pass(5);
                }
            }
            assertThat((now - began) / MILLI).isLessThan(250);
        }
    }

    @Test
    void onlyARunThatHasShownFewAndShortStepsNeedsNoSlot() {
        start("night", 1, 1);
        Run slow = start("ann", 1, 500);
        Run small = start("ann", 1, 1);
        slow.steps = small.steps = 1;
        assertThat(users.chooseBrief(runs)).isNull();
        pass(5000);
        slow.steps = 1;
        assertThat(users.chooseBrief(runs)).isNull();
        small.steps = 1;
        assertThat(users.chooseBrief(runs)).isSameAs(small);
    }

    @Test
    void aWeightThatIsRaisedCountsAtOnce() {
        start("night", 1, 50);
        Run ann = start("ann", 0.001, 500);
        pass(10_000);
        users.join(ann.stake, new WorkMessage.Share("ann", 1));
        assertThat(partOf(ann, MINUTE)).isCloseTo(0.5, within(0.05));
    }

    private Run start(String user, double weight, int stepMillis) {
        Run run = new Run();
        run.stepMillis = stepMillis;
        users.join(run.stake, new WorkMessage.Share(user, weight));
        runs = Stream.concat(Stream.of(runs), Stream.of(run)).toArray(Run[]::new);
        return run;
    }

    private double partOf(Run run, int millis) {
        long before = run.hadMillis;
        pass(millis);
        return (double) (run.hadMillis - before) / millis / SLOTS;
    }

    private void pass(int millis) {
        for (int i = 0; i < millis; i++) {
            now += MILLI;
            if (i % 5 == 0) {
                users.look(runs, now);
            }
            slots.forEach(Slot::tick);
        }
    }
}
