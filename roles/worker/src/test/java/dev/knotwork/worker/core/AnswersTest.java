package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.MILLI;
import static dev.knotwork.worker.core.TestWorker.VALUE;
import static dev.knotwork.worker.core.TestWorker.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.slot.HeldMemory;
import dev.knotwork.worker.slot.Inbox;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Slots;
import dev.knotwork.worker.slot.Strand;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test's thread plays the scheduler to one real slot, with no reserve. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AnswersTest implements Slots.Witness, RunLane.Owner {
    private final TestWorker worker = new TestWorker();
    private final Slots slots = new Slots(1, 0, new HeldMemory(() -> 1 << 30), this, () -> {});
    private final RunLane lane = new RunLane(1, this, slots, new Inbox(1, () -> {}), worker.isolation());
    private final CompletableFuture<Thread> answeredOn = new CompletableFuture<>();

    @BeforeEach
    void stepsAreShort() {
        lane.pace(4 * MILLI, 1000, 1000);
    }

    @Test
    void aLoneValueWaitsForNoOthers() {
        answerAndTakeTurns();
        assertThat(answeredOn.join()).isNotNull();
    }

    @Test
    void theSchedulerDoesIfTheSlotIsStuck() {
        CompletableFuture<Boolean> began = new CompletableFuture<>();
        lane.resume(new Strand(lane, worker.parent()) {
            @Override
            protected void work() {
                began.complete(true);
                while (!answeredOn.isDone()) {
                    Thread.onSpinWait();
                }
            }
        });
        began.join();
        answerAndTakeTurns();
        assertThat(answeredOn.join()).isSameAs(Thread.currentThread());
    }

    @Test
    void aRunThatEndsLeavesNoneBehind() {
        assertThat(handsOver()).isTrue();
        lane.close();
        assertThat(answeredOn.join()).isNotSameAs(Thread.currentThread());
        assertThat(handsOver()).isFalse();
    }

    @Test
    void aRunInAHurryIsAnsweredAtOnce() {
        lane.pace(0, 1000, 0);
        assertThat(handsOver()).isFalse();
    }

    @Test
    void failuresAndValuesThatCountAgainstTheBudgetStayWithTheScheduler() {
        assertThat(new Outcome(key(1), VALUE).isSmallValue).isTrue();
        assertThat(new Outcome(key(1), Outcomes.failure("No")).isSmallValue).isFalse();
        assertThat(new Outcome(key(1), Arrays.copyOf(VALUE, MapItems.LEAST_KEPT_BYTES)).isSmallValue)
                .isFalse();
    }

    private void answerAndTakeTurns() {
        slots.beginTurn();
        assertThat(handsOver()).isTrue();
        while (!answeredOn.isDone()) {
            slots.watch();
            stepsAreShort();
            slots.wakeEnough();
        }
    }

    private boolean handsOver() {
        Request request = new Request(worker.parent(), worker, key(1), new byte[0]) {
            @Override
            protected Waiter waiter() {
                return Waiter.NOBODY;
            }

            @Override
            protected void answer(Outcome outcome) {
                answeredOn.complete(Thread.currentThread());
            }
        };
        return lane.handsOver(request, new Outcome(key(1), VALUE));
    }

    @Override
    public void enter(int slot, Attempt frame) {}

    @Override
    public void leave(int slot) {}

    @Override
    public Strand strandFor(RunLane owned, Attempt frame) {
        throw new AssertionError("No body begins here");
    }

    @Override
    public void closed(RunLane owned) {}
}
