package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.MILLI;
import static dev.knotwork.worker.core.TestWorker.VALUE;
import static dev.knotwork.worker.core.TestWorker.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.call.Outcomes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Waiting parents stay within the budget, and what is waited for goes on all the same. */
class CallBudgetTest {
    private static final int BODY_BYTES = 8000;
    private static final int BODIES_IN_BUDGET = 10_000;

    private final TestWorker worker = new TestWorker();
    private final Attempt parent = worker.parent();
    private final List<Attempt> begun = new ArrayList<>();
    private final List<WorkMessage.Scatter> moved = new ArrayList<>();
    private List<TestWorker.Ask> lastItems = List.of();

    @BeforeEach
    void measureStacks() {
        worker.stackBytes = BODY_BYTES - Attempt.BYTES;
        worker.budget.limit = (long) BODIES_IN_BUDGET * BODY_BYTES;
        worker.run.dealing = true; // So a rush of parents is not scattered.
        worker.run.beginTurn();
    }

    @AfterEach
    void countersAreTrue() {
        worker.audit();
    }

    @Test
    void aBodyCountsWithItsMeasuredStackUntilItEnds() {
        worker.ask(parent, 1);
        long before = worker.budget.used;
        Attempt body = worker.grant(1);
        assertThat(worker.budget.used - before).isEqualTo(BODY_BYTES);

        worker.stackBytes = 100;
        worker.run.beginTurn();
        worker.calls.finish(body, VALUE);
        worker.calls.received(new KeyMessage.Saved(key(1), VALUE));
        assertThat(worker.budget.used).isEqualTo(parent.bytes);
    }

    @Test
    void anEndlessRecursionThatIsNotDueLeavesHalfTheBudgetFree() {
        beginRecursion();
        turns(2 * BODIES_IN_BUDGET);

        assertThat(worker.budget.used).isLessThan(worker.budget.limit / 2);
    }

    @Test
    void aRecursionThatIsNotDueNeverStandsStillForLong() {
        beginRecursion();
        turns(BODIES_IN_BUDGET);
        int before = begun.size();

        worker.outbox.now += 20 * MILLI;
        turns(10);
        assertThat(begun).hasSize(before + 1);

        worker.calls.received(new KeyMessage.Saved(begun.getLast().key(), VALUE));
        turns(10);
        assertThat(begun).hasSizeGreaterThan(before + 10);
    }

    @Test
    void theChainThatIsDueMovesToAnotherWorkerOnceTheBudgetIsSpent() {
        beginRecursion();
        worker.run.due.received(new WorkMessage.Due(worker.run.id, List.of(), List.of(key(1))));
        turns(2 * BODIES_IN_BUDGET);

        assertThat(moved).hasSize(1);
        assertThat(moved.getFirst().tasks().getFirst().depth()).isGreaterThan(BODIES_IN_BUDGET / 2);
        assertThat(worker.budget.used).isBetween(worker.budget.limit, worker.budget.limit + 2 * BODY_BYTES);
    }

    @Test
    void theChainThatIsDueGoesOnBeyondTheBudgetIfNobodyTakesIt() {
        beginRecursion();
        worker.run.due.received(new WorkMessage.Due(worker.run.id, List.of(), List.of(key(1))));
        turns(2 * BODIES_IN_BUDGET);
        int depth = begun.getLast().depth;

        letLoansRunOut();
        turns(100);
        assertThat(begun.getLast().depth).isGreaterThan(depth + 90);
    }

    @Test
    void theChainThatIsDueFailsOnceItHasFilledTheHeap() {
        beginRecursion();
        worker.run.due.received(new WorkMessage.Due(worker.run.id, List.of(), List.of(key(1))));
        turns(BODIES_IN_BUDGET / 2);
        int before = begun.size();

        worker.isHeapFull = true;
        turns(10);
        assertThat(begun).hasSize(before);
        assertThat(lastItems.getFirst().answers).singleElement().matches(Outcome::isTooDeep);
    }

    @Test
    void aStarvedWorkerDoesNotSpendEveryTurnOnFollowingALongChain() {
        beginRecursion();
        worker.run.due.received(new WorkMessage.Due(worker.run.id, List.of(), List.of(key(1))));
        turns(BODIES_IN_BUDGET / 2);
        worker.outbox.now += 200 * MILLI;
        worker.looksAtRequests = 0;
        worker.run.due.look();
        assertThat(worker.looksAtRequests).isGreaterThan(BODIES_IN_BUDGET / 2);

        worker.outbox.now += 1000 * MILLI; // That took so long.
        worker.looksAtRequests = 0;
        worker.run.due.look();
        assertThat(worker.looksAtRequests).isLessThan(100);
    }

    @Test
    void aStepWhoseNewsIsNotHeardYetLetsNoSecondChainBeyondTheBudget() {
        worker.budget.limit = 0;
        worker.map(parent, 1, 2);
        worker.steps++;
        worker.run.measure();
        worker.run.fill();
        assertThat(worker.takeSent()).isEmpty();
        assertThat(worker.run.starter.pause()).isZero();

        worker.run.beginTurn();
        worker.run.fill();
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Claim(key(1)));
    }

    @Test
    void loansThatComeBackBeginOnlyAsFarAsThereIsMemory() {
        lendAMapOf(1000);
        worker.budget.limit = worker.budget.used + 100 * BODY_BYTES;
        letLoansRunOut();
        grantClaims();
        assertThat(worker.ready).hasSizeBetween(1, 100);

        // Each has been claimed once, to learn that no thief has it. None is again while there is no memory for it.
        assertThat(worker.takeSent())
                .hasSize(1000 - worker.ready.size())
                .hasOnlyElementsOfType(KeyMessage.Release.class);
        for (int turn = 0; turn < 3; turn++) {
            letLoansRunOut();
            worker.run.beginTurn();
            worker.run.fill();
            assertThat(worker.takeSent()).isEmpty();
        }

        worker.budget.limit *= 100;
        int count = 0;
        for (int turn = 0; turn < 1000; turn++) {
            count += worker.ready.size();
            worker.ready.clear();
            worker.run.beginTurn();
            worker.run.fill();
            grantClaims();
        }
        assertThat(count).isEqualTo(1000);
    }

    @Test
    void aCallThatWasHeldElsewhereIsGivenBackIfThereIsNoMemoryWhenItIsGranted() {
        worker.ask(parent, 1);
        worker.calls.received(new KeyMessage.Wait(key(1)));
        worker.budget.limit = 0;
        worker.takeSent();

        worker.calls.received(new KeyMessage.Granted(key(1), CrashCount.ONCE));
        assertThat(worker.ready).isEmpty();
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Release(key(1), CrashCount.ONCE));
    }

    @Test
    void withNoMemoryOnlyTheLoanThatIsDueBeginsBesideAnother() {
        worker.ask(parent, 9);
        worker.map(worker.grant(9), 1, 3);
        assertThat(worker.run.give(3)).hasSize(3);
        worker.ready.clear();
        worker.takeSent();
        worker.budget.limit = 0;
        letLoansRunOut();
        grantClaims();
        worker.run.beginTurn();
        worker.run.fill();
        grantClaims();
        assertThat(worker.ready).hasSize(1);

        worker.run.due.received(new WorkMessage.Due(worker.run.id, List.of(), List.of(key(9))));
        worker.run.due.look();
        grantClaims();

        assertThat(worker.ready).map(Attempt::key).contains(key(1)).doesNotContain(key(2));
    }

    @Test
    void withNoMemoryLoansThatComeBackBeginOneAtATime() {
        lendAMapOf(3);
        worker.budget.limit = 0;
        letLoansRunOut();
        grantClaims();
        for (int left = 3; left > 0; left--) {
            assertThat(worker.ready).isEmpty();
            worker.run.beginTurn();
            worker.run.fill();
            grantClaims();
            Attempt body = worker.ready.remove();
            worker.run.beginTurn();
            worker.run.fill();
            assertThat(worker.takeSent()).isEmpty();
            worker.calls.finish(body, VALUE);
            worker.calls.received(new KeyMessage.Saved(body.key(), VALUE));
        }
    }

    @Test
    void aLoanThatWaitsForMemoryOutlivesItsRunIfAnotherWaitsForIt() {
        lendAMapOf(1);
        WorkerRun other = new WorkerRun(2, worker, worker.calls, worker.loans, worker.outbox, worker.budget);
        worker.ask(other.frameFor(TestWorker.task()), 2);
        worker.ask(worker.grant(2), 1);
        worker.budget.limit = 0;
        worker.takeSent();
        letLoansRunOut();
        grantClaims();
        worker.run.close();
        worker.takeSent();

        other.beginTurn();
        other.fill();
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Claim(key(1)));
    }

    @Test
    void aParentThatMeetsTheDepthLimitNeedsNoMemoryForItsQueuedCallsToFail() {
        List<TestWorker.Ask> queued = worker.map(parent, 2, 2);
        worker.ask(parent, 1);
        worker.budget.limit = 0;
        worker.calls.finish(worker.grant(1), Outcomes.Failure.TOO_DEEP.outcome("Too deep."));

        assertThat(queued)
                .allSatisfy(item -> assertThat(item.answers).singleElement().matches(Outcome::isTooDeep));
    }

    private void grantClaims() {
        for (Message message : worker.takeSent()) {
            if (message instanceof KeyMessage.Claim claim) {
                worker.calls.received(new KeyMessage.Granted(claim.key(), CrashCount.NONE));
            }
        }
    }

    private void lendAMapOf(int count) {
        worker.map(parent, 1, count);
        assertThat(worker.run.give(count)).hasSize(count);
        worker.takeSent();
    }

    private void letLoansRunOut() {
        worker.outbox.now += FailureTimes.LOAN_NANOS;
        worker.loans.reclaim(0);
    }

    private void beginRecursion() {
        worker.ask(parent, 1);
        turns(1);
    }

    /** Plays a hub that grants every claim, and bodies that each map over two new calls. No time passes. */
    private void turns(int count) {
        for (int turn = 0; turn < count; turn++) {
            worker.run.beginTurn();
            worker.run.fill();
            worker.run.due.look();
            for (Message message : worker.takeSent()) {
                if (message instanceof KeyMessage.Claim claim) {
                    worker.calls.received(new KeyMessage.Granted(claim.key(), CrashCount.NONE));
                } else if (message instanceof WorkMessage.Scatter scatter) {
                    moved.add(scatter);
                }
            }
            for (Attempt body; (body = worker.ready.poll()) != null; ) {
                begun.add(body);
                lastItems = worker.map(body, 2 * begun.size(), 2);
            }
        }
    }
}
