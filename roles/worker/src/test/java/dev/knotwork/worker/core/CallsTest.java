package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.VALUE;
import static dev.knotwork.worker.core.TestWorker.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireReader;
import dev.knotwork.protocol.WireWriter;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Recomputable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CallsTest {
    private final TestWorker worker = new TestWorker();
    private final Attempt parent = worker.parent();

    @AfterEach
    void countersAreTrue() {
        worker.audit();
    }

    @Test
    void requestsForOneKeyShareOneClaimAndOneOutcome() {
        var first = worker.ask(parent, 1);
        var second = worker.ask(worker.parent(), 1);
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Claim(key(1)));
        assertThat(worker.unanswered).isEqualTo(2);

        worker.calls.received(new KeyMessage.Saved(key(1), VALUE));
        assertThat(first.answers).hasSize(1).isEqualTo(second.answers);
        assertThat(worker.unanswered).isZero();
        assertThat(worker.calls.size()).isZero();
    }

    @Test
    void onlyTheRunWhoseChainWentTooDeepGetsThatError() {
        WorkerRun other = new WorkerRun(2, worker, worker.calls, worker.loans, worker.outbox, worker.budget);
        var deep = worker.ask(parent, 1);
        Attempt body = worker.grant(1);
        Attempt shallowParent = other.frameFor(TestWorker.task());
        var shallow = worker.ask(shallowParent, 1);

        worker.calls.finish(body, Outcomes.Failure.TOO_DEEP.outcome("too deep"));
        assertThat(deep.answers).singleElement().matches(Outcome::isTooDeep);
        worker.calls.received(new KeyMessage.Saved(key(1), VALUE));
        assertThat(shallow.answers).map(outcome -> outcome.bytes).containsExactly(VALUE);
        other.budget.use(-shallowParent.bytes);
    }

    @Test
    void aLateGrantIsGivenBackForWantOfMemoryOnlyOnce() {
        worker.budget.limit = 0;
        worker.map(parent, 1, 1);
        for (int begun = 0; begun < 2; begun++) {
            worker.run.fill();
            assertThat(worker.takeSent()).contains(new KeyMessage.Claim(key(1)));
            worker.calls.received(new KeyMessage.Wait(key(1)));
            worker.calls.received(new KeyMessage.Granted(key(1), CrashCount.NONE));
            assertThat(worker.ready).hasSize(begun);
        }
    }

    @Test
    void aParentGetsTheValueThatWasSavedAndNotTheOneComputedHere() {
        var request = worker.ask(parent, 1);
        worker.calls.finish(worker.grant(1), VALUE);
        assertThat(worker.takeSent()).last().isInstanceOf(KeyMessage.Commit.class);
        assertThat(request.answers).isEmpty();

        byte[] winner = {0x20, 8};
        worker.calls.received(new KeyMessage.Saved(key(1), winner));
        assertThat(request.answers.getFirst().bytes).isEqualTo(winner);
        assertThat(worker.budget.used).as("only the parent is left").isEqualTo(Attempt.BYTES);
    }

    @Test
    void aResultIsCommittedOnlyOnceItsSignpostsAreSaved() {
        var last = new KeyMessage.Commit(key(2), VALUE);
        var first = new KeyMessage.Commit(key(3), VALUE);
        worker.map(parent, 1, 1).getFirst().diversion = new Diversion(last, new Diversion(first, null));
        worker.run.fill();
        Attempt attempt = worker.grant(1);
        worker.takeSent();

        worker.calls.finish(attempt, VALUE);
        assertThat(worker.takeSent())
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactly(last, first);
        worker.calls.repeat();
        worker.calls.received(KeyMessage.Won.of(last.key(), VALUE));
        assertThat(worker.takeSent())
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactly(last, first, new KeyMessage.Hold(key(1)));
        worker.calls.received(new KeyMessage.Saved(first.key(), Recomputable.marked(VALUE)));
        assertThat(worker.takeSent())
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactly(first);
        worker.calls.received(new KeyMessage.Saved(first.key(), VALUE));
        assertThat(worker.takeSent())
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactly(new KeyMessage.Commit(key(1), VALUE));
    }

    @Test
    void aWinInABatchCountsOnlyForTheValueThatWasCommitted() {
        var request = worker.ask(parent, 1);
        assertThat(takes(new KeyMessage.Granted(key(1), CrashCount.NONE))).isTrue();
        worker.calls.finish(worker.ready.removeLast(), VALUE);

        assertThat(takes(KeyMessage.Won.of(key(1), new byte[] {0x20, 8}))).isTrue();
        assertThat(request.answers).isEmpty();
        assertThat(takes(KeyMessage.Won.of(key(1), VALUE))).isTrue();
        assertThat(request.answers)
                .singleElement()
                .satisfies(outcome -> assertThat(outcome.bytes).isEqualTo(VALUE));
    }

    @Test
    void aBatchLeavesOtherMessagesAndUnknownKeysToTheScheduler() {
        worker.ask(parent, 1);
        assertThat(takes(new KeyMessage.Wait(key(1)))).isFalse();
        assertThat(takes(new KeyMessage.Granted(key(2), CrashCount.NONE))).isFalse();
        assertThat(worker.ready).isEmpty();
    }

    /** Sends a message in a batch of its own, and returns whether it was taken from the batch's arrays. */
    private boolean takes(KeyMessage message) {
        WireWriter frame = new WireWriter(0);
        Wire.write(message, frame);
        MessageBatch batch = new MessageBatch();
        batch.read(new WireReader(frame.array(), 0, frame.size()));
        worker.calls.prefetcher.beforeReceiving(batch, 0);
        return worker.calls.received(batch, 0);
    }

    @Test
    void closingAParentStopsOnlyTheCallsThatNobodyElseWants() {
        worker.ask(parent, 1);
        worker.ask(parent, 2);
        worker.ask(worker.parent(), 2);
        Attempt alone = worker.grant(1);
        Attempt shared = worker.grant(2);
        worker.takeSent();

        worker.calls.close(parent);
        assertThat(alone.isUnwanted()).isTrue();
        assertThat(shared.isClosed()).isFalse();
        worker.calls.finish(alone, Outcome.ABANDONED.bytes);
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Release(key(1), CrashCount.NONE));
    }

    @Test
    void anAbandonedRequestIsNeverReportedAsAnswered() {
        var request = worker.ask(parent, 1);
        worker.calls.close(parent);
        assertThat(request.answers).containsExactly(Outcome.ABANDONED);
        assertThat(worker.unanswered).isEqualTo(1);
    }

    @Test
    void aDeepParentPassesOnTheDepthErrorAndNotTheEndOfItsOtherCalls() {
        var top = worker.ask(worker.run.frameFor(new Task(key(0), "f", new byte[0], 100, null)), 1);
        Attempt middle = worker.grant(1);
        worker.ask(middle, 2);
        worker.ask(middle, 3);
        worker.calls.finish(worker.grant(2), Outcomes.Failure.TOO_DEEP.outcome("Too deep."));

        assertThat(top.answers).singleElement().matches(Outcome::isTooDeep);
    }

    @Test
    void aNewHubIsToldWhatIsHeldAndWhatIsWanted() {
        worker.ask(parent, 1);
        worker.ask(parent, 2);
        worker.grant(1);
        worker.takeSent();
        worker.calls.repeat();
        assertThat(worker.takeSent())
                .containsExactlyInAnyOrder(new KeyMessage.Hold(key(1)), new KeyMessage.Claim(key(2)));
    }

    @Test
    void theAuditFindsACounterThatHasDrifted() {
        worker.ask(parent, 1);
        worker.run.asking++;
        assertThatIllegalStateException().isThrownBy(worker::audit).withMessageContaining("2 asked calls, but has 1");
        worker.run.asking--;
    }
}
