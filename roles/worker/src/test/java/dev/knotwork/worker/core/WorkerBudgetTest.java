package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.MILLI;
import static dev.knotwork.worker.core.TestWorker.SLOTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.KeyMessage;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerBudgetTest {
    private static final int WINDOW = 2000 * SLOTS;
    private static final byte[] LARGE = Arrays.copyOf(TestWorker.VALUE, 2 << 20);

    private final TestWorker worker = new TestWorker();
    private final WorkerRun first = worker.run;
    private final WorkerRun second = new WorkerRun(2, worker, worker.calls, worker.loans, worker.outbox, worker.budget);
    private int keys;

    private void turn() {
        first.window.size = WINDOW;
        second.window.size = WINDOW;
        worker.budget.divide(List.of(first, second), worker.outbox.now);
    }

    private void ask(WorkerRun run, int count) {
        Attempt parent = run.frameFor(TestWorker.task());
        for (int i = 0; i < count; i++) {
            worker.ask(parent, ++keys);
        }
    }

    @Test
    void aRunHasWhatTheOthersLeaveOrItsShareByWeight() {
        second.budget.user.weight = 3;
        turn();
        assertThat(first.budget.mostSteps(first)).isEqualTo(WINDOW);

        ask(first, WINDOW);
        ask(second, WINDOW);
        turn();
        assertThat(first.budget.mostSteps(first)).isEqualTo(WINDOW / 4);
        assertThat(second.budget.mostSteps(second)).isEqualTo(WINDOW / 4 * 3);
    }

    @Test
    void aRunThatHasItsShareUnderWayLooksAheadOnlyOnceTheOthersLeaveRoom() {
        worker.looksAhead = true;
        TestWorker.Ask oldest = worker.ask(worker.parent(), ++keys);
        ask(first, WINDOW / 4);
        first.window.least = WINDOW / 3;
        first.budget.user.weight = 0.1;
        ask(second, WINDOW / 4 * 3);
        turn();
        first.fill();
        assertThat(oldest.hasLookedAhead).isFalse();

        worker.budget.divide(List.of(first), worker.outbox.now);
        first.fill();
        assertThat(oldest.hasLookedAhead).isTrue();
    }

    @Test
    void lateResultsStopNewWorkUntilTheyAreSaved() {
        int late = WINDOW / 8;
        ask(first, late);
        for (int key = 1; key <= late; key++) {
            worker.calls.finish(worker.grant(key), TestWorker.VALUE);
        }
        turn();
        assertThat(first.budget.mostSteps(first)).isGreaterThan(WINDOW / 2);

        worker.outbox.now = 1000 * MILLI;
        turn();
        assertThat(first.budget.mostSteps(first)).isNotPositive();
        assertThat(second.budget.mostSteps(second)).isPositive();

        for (int key = 1; key <= late; key++) {
            worker.calls.received(new KeyMessage.Saved(TestWorker.key(key), TestWorker.VALUE));
        }
        turn();
        assertThat(first.budget.mostSteps(first)).isEqualTo(WINDOW);
    }

    @Test
    void aGrantedBodyDoesNotBeginWhileTooManyResultsAreUnsaved() {
        worker.budget.limit = 8L * LARGE.length;
        turn();
        ask(first, 2);
        Attempt ended = worker.grant(1);
        Attempt next = worker.grant(2);
        ended.madeResult(LARGE.length);
        assertThat(next.mayHold(0)).isFalse();

        worker.calls.finish(ended, LARGE);
        turn();
        assertThat(next.mayHold(0)).isFalse();
        assertThat(first.budget.mostSteps(first)).isZero();

        worker.calls.received(new KeyMessage.Saved(TestWorker.key(1), LARGE));
        turn();
        assertThat(next.mayHold(0)).isTrue();
    }

    @Test
    void aValueThatComesWithNoRoomIsAskedForAgain() {
        worker.budget.limit = 8L * LARGE.length;
        turn();
        Attempt parent = worker.parent();
        List<TestWorker.Ask> asks = List.of(worker.ask(parent, 1), worker.ask(parent, 2));
        asks.forEach(ask -> worker.calls.received(new KeyMessage.Saved(ask.key, LARGE)));
        assertThat(asks.getFirst().answers).hasSize(1);
        assertThat(asks.getLast().answers).isEmpty();

        worker.takeSent();
        turn();
        first.fill();
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Claim(TestWorker.key(2)));
        worker.calls.received(new KeyMessage.Saved(TestWorker.key(2), LARGE));
        assertThat(asks.getLast().answers).hasSize(1);
    }

    @Test
    void aGreedyRunLeavesAQuarterOfTheMemoryToALaterOne() {
        turn();
        first.budget.use(worker.budget.limit / 4 * 3);
        assertThat(first.budget.hasRoom()).isFalse();
        second.budget.use(worker.budget.limit / 5);
        assertThat(second.budget.hasRoom()).isTrue();
    }
}
