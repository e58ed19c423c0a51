package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.MILLI;
import static dev.knotwork.worker.core.TestWorker.SLOTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WindowTest {
    private final Outbox outbox = new TestWorker().outbox;
    private final Window window = new Window(SLOTS);

    /** Ten thousand calls of one step each have ended, and a thousand more are ready. */
    private void after(long stepNanos, boolean idle) {
        for (int i = 0; i < 10_000; i++) {
            window.callEnded();
        }
        window.update(new Lane.Load(1000, 1000, SLOTS, 0, 10_000, 10_000 * stepNanos), outbox, idle, !idle);
    }

    @Test
    void itStaysNarrowUntilCallsEndHoweverShortTheStepsAre() {
        window.update(new Lane.Load(0, 0, SLOTS, 0, 10_000, 10_000), outbox, false, true);
        assertThat(window.size).isLessThanOrEqualTo(5 * SLOTS);
    }

    @Test
    void longCallsAreClaimedHardlyAheadOfTheSlots() {
        after(1000 * MILLI, false);
        assertThat(window.size).isBetween(SLOTS, 2 * SLOTS);
    }

    @Test
    void itHoldsEnoughWorkToHideALongRoundTrip() {
        outbox.roundTrip = 150 * MILLI;
        after(MILLI, false);
        assertThat(window.nanosFor(window.size)).isGreaterThanOrEqualTo(2 * outbox.roundTrip);
    }

    @Test
    void itHidesALoadedClustersRoundTripsBehindTheShortestSteps() {
        outbox.roundTrip = 50 * MILLI;
        IntStream.range(0, 10_000).forEach(_ -> window.callEnded());
        after(12_500, false);
        assertThat(window.nanosFor(window.size)).isGreaterThanOrEqualTo(2 * outbox.roundTrip);
    }

    @Test
    void itHidesAServersPauseOnlyWhileThereIsPlentyOfWork() {
        outbox.worstRoundTrip = 150 * MILLI;
        after(MILLI, false);
        assertThat(window.nanosFor(window.size)).isGreaterThanOrEqualTo(2 * outbox.worstRoundTrip);
        after(MILLI, true);
        assertThat(window.nanosFor(window.size)).isLessThan(outbox.worstRoundTrip);
    }

    @Test
    void itAsksForFewTasksUntilSomeHaveEnded() {
        IntStream.range(0, 5000).forEach(_ -> window.taskStarted());
        after(100_000, false);
        assertThat(window.sizeInTasks()).isLessThan(window.size / 50);
        IntStream.range(0, 5000).forEach(_ -> window.taskEnded());
        assertThat(window.sizeInTasks()).isCloseTo(window.size / 2, withinPercentage(1));
    }

    @Test
    void aWindowAtItsLimitHasTasksToTurnOverInEachRoundTrip() {
        outbox.roundTrip = 150 * MILLI;
        IntStream.range(0, 10_000).forEach(_ -> {
            window.taskStarted();
            window.taskEnded();
        });
        IntStream.range(0, 40_000).forEach(_ -> window.callEnded());
        after(10_000, false);
        assertThat(window.nanosFor(window.size)).isLessThan(outbox.roundTrip);
        assertThat(window.sizeInTasks()).isGreaterThan(2 * window.size);
    }

    @Test
    void largeAnswersNarrowIt() {
        for (int i = 0; i < 200; i++) {
            window.valueCame(1 << 20);
        }
        after(10_000, false);
        assertThat(window.size).isLessThan(10 * SLOTS);
    }

    @Test
    void messagesWaitForCompanyOnlyWhileTheSlotsAreBusy() {
        after(MILLI, false);
        assertThat(window.patience).isBetween(MILLI, window.nanosFor(window.size) / 2);
        after(MILLI, true);
        assertThat(window.patience).isZero();
    }
}
