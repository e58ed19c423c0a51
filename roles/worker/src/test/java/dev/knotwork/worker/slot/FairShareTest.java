package dev.knotwork.worker.slot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class FairShareTest {
    private static final long MILLI = 1_000_000;

    private static final class Run implements FairShare.Contender {
        final long stepNanos;
        long share;
        long had;

        Run(long stepNanos) {
            this.stepNanos = stepNanos;
        }

        @Override
        public long share(int slot, long floor) {
            share = Math.max(share, floor);
            return share;
        }
    }

    private final FairShare slot = new FairShare(0);

    private void serve(long nanos, Run... runs) {
        for (long spent = 0; spent < nanos; ) {
            Run run = slot.choose(runs, _ -> true);
            run.share += run.stepNanos;
            run.had += run.stepNanos;
            spent += run.stepNanos;
        }
    }

    @Test
    void aNewRunGoesFirstAndThenSharesEquallyHoweverLongTheOtherRanAlone() {
        Run nightly = new Run(10 * MILLI);
        serve(3_600_000 * MILLI, nightly);
        nightly.had = 0;

        Run newcomer = new Run(MILLI);
        serve(FairShare.CREDIT_NANOS, nightly, newcomer);
        assertThat(nightly.had).isZero();

        serve(10_000 * MILLI, nightly, newcomer);
        assertThat(nightly.had).isBetween(4900 * MILLI, 5100 * MILLI);
    }

    @Test
    void urgentWorkGoesFirstOnlyForAWhileEachTime() {
        Run[] runs = {new Run(MILLI), new Run(MILLI)};
        runs[1].share = 1000 * MILLI;
        Predicate<Run> second = run -> run.equals(runs[1]);
        long end = FairShare.URGENT_NANOS;

        assertThat(slot.chooseUrgent(runs, second, 0)).isSameAs(runs[1]);
        assertThat(slot.chooseUrgent(runs, second, end - 1)).isSameAs(runs[1]);
        assertThat(slot.chooseUrgent(runs, second, end)).isNull();
        assertThat(slot.choose(runs, _ -> true)).isSameAs(runs[0]);

        assertThat(slot.chooseUrgent(runs, _ -> false, end + 1)).isNull();
        assertThat(slot.chooseUrgent(runs, second, end + 2)).isSameAs(runs[1]);
    }

    @Test
    void aRunWithNothingToDoIsNotChosen() {
        Run quiet = new Run(MILLI);
        assertThat(slot.choose(new Run[] {quiet}, run -> run != quiet)).isNull();
    }
}
