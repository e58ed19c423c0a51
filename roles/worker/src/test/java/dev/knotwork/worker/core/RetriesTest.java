package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.VALUE;
import static dev.knotwork.worker.core.TestWorker.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.WorkMessage.FailedHere;
import dev.knotwork.protocol.WorkMessage.Ruling;
import dev.knotwork.protocol.WorkMessage.StillRunning;
import dev.knotwork.protocol.WorkMessage.SucceededElsewhere;
import dev.knotwork.values.call.LocalFailure;
import dev.knotwork.values.call.Outcomes;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetriesTest {
    private final TestWorker worker = new TestWorker();
    private final Attempt parent = worker.parent();
    private final TestWorker.Ask request = worker.ask(parent, 1);

    @BeforeEach
    void failLocally() {
        worker.takeSent();
        worker.calls.finish(worker.grant(1), Outcomes.failure(LocalFailure.SET_UP_ALIKE));
        assertThat(worker.takeSent()).singleElement().isInstanceOf(FailedHere.class);
        assertThat(request.answers).isEmpty();
    }

    @AfterEach
    void countersAreTrue() {
        worker.audit();
        assertThat(worker.run.handedOver).isZero();
    }

    @Test
    void theCallerGetsWhatAnotherWorkerSaves() {
        rule(false);
        assertThat(worker.takeSent())
                .containsExactly(new KeyMessage.Release(key(1), CrashCount.NONE), new KeyMessage.Watch(key(1)));

        worker.calls.received(new KeyMessage.Saved(key(1), VALUE));
        assertThat(request.answers.getFirst().bytes).isEqualTo(VALUE);
        assertThat(worker.takeSent()).containsExactly(new SucceededElsewhere(1, "worker", key(1)));
    }

    @Test
    void aFailureThatStandsNamesTheWorkersAndIsNotSaved() {
        rule(true);
        assertThat(worker.takeSent()).singleElement().isInstanceOf(KeyMessage.Fail.class);
        assertThat(Outcomes.describe(request.answers.getFirst().bytes)).endsWith("other, worker.");
    }

    @Test
    void aLostRulingIsAskedForAgainAndALostRetryIsClaimedBack() {
        runOutOfPatience();
        assertThat(worker.takeSent()).singleElement().isInstanceOf(FailedHere.class);
        rule(false);
        runOutOfPatience();
        assertThat(worker.takeSent()).endsWith(new KeyMessage.Claim(key(1)));
    }

    @Test
    void aCallThatIsAbandonedMeanwhileIsReleased() {
        worker.calls.close(parent);
        rule(false);
        runOutOfPatience();
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Release(key(1), CrashCount.NONE));
    }

    @Test
    void anyOtherFailureReachesItsCallerAtOnce() {
        var other = worker.ask(parent, 2);
        worker.calls.finish(worker.grant(2), Outcomes.failure("It writes to a static field."));
        assertThat(other.answers).hasSize(1);
    }

    @Test
    void anyFailureAwaitsARulingWhileAWorkerIsSetAsideAndTheOtherCopysValueWins() {
        worker.calls.retries.copies.heard(false);
        var other = worker.ask(parent, 2);
        worker.takeSent();
        worker.calls.finish(worker.grant(2), Outcomes.failure("The database is down."));
        worker.calls.received(new KeyMessage.Saved(key(2), VALUE));
        assertThat(other.answers.getFirst().bytes).isEqualTo(VALUE);
        assertThat(worker.takeSent()).as("it is no strike").singleElement().isInstanceOf(FailedHere.class);
    }

    @Test
    void aWorkerThatIsSetAsideNamesItsCallsAndTheirParentsUntilTheyEnd() {
        CallCopies copies = worker.calls.retries.copies;
        worker.ask(parent, 2);
        worker.ask(worker.grant(2), 3);
        Attempt leaf = worker.grant(3);
        worker.takeSent();
        copies.report(Stream.of(leaf));
        copies.heard(true);
        copies.report(Stream.of(leaf));
        worker.outbox.now += Retries.PATIENCE_NANOS;
        copies.report(Stream.of(leaf));
        copies.report(Stream.of());
        copies.report(Stream.of());
        copies.report(Stream.of());
        var both = new StillRunning("worker", List.of(key(3), key(2)));
        assertThat(worker.takeSent()).containsExactly(both, both, both, new StillRunning("worker", List.of()));
    }

    @Test
    void itAlsoNamesACallUntilItsResultIsSaved() {
        CallCopies copies = worker.calls.retries.copies;
        worker.ask(parent, 2);
        Attempt body = worker.grant(2);
        copies.heard(true);

        body.hasReturned = true;
        copies.report(Stream.of());
        worker.calls.finish(body, VALUE);
        copies.report(Stream.of());
        worker.calls.received(new KeyMessage.Saved(key(2), VALUE));
        copies.report(Stream.of());
        copies.report(Stream.of());

        var named = new StillRunning("worker", List.of(key(2)));
        assertThat(worker.takeSent())
                .filteredOn(StillRunning.class::isInstance)
                .containsExactly(named, named, named, new StillRunning("worker", List.of()));
    }

    @Test
    void aFirstCopyThatFailsAfterItsWorkerHasRecoveredWaitsForTheSecond() {
        var caller = worker.ask(parent, 2);
        Attempt first = worker.grant(2);
        worker.calls.retries.copies.heard(true);
        worker.outbox.now += 10 * Retries.PATIENCE_NANOS;
        worker.takeSent();

        worker.calls.finish(first, Outcomes.failure("It timed out."));
        assertThat(worker.takeSent())
                .containsExactly(new KeyMessage.Release(key(2), CrashCount.NONE), new KeyMessage.Claim(key(2)));
        worker.calls.received(new KeyMessage.Saved(key(2), VALUE));
        assertThat(caller.answers.getFirst().bytes).isEqualTo(VALUE);
    }

    @Test
    void aCallThatBeginsAfterARecoveryCanFail() {
        worker.calls.retries.copies.heard(true);
        worker.ask(parent, 2);
        worker.takeSent();
        worker.calls.finish(worker.grant(2), Outcomes.failure("It timed out."));
        assertThat(worker.takeSent()).singleElement().isInstanceOf(FailedHere.class);
    }

    private void rule(boolean stands) {
        worker.calls.retries.received(new Ruling("worker", key(1), stands, List.of("other", "worker")));
    }

    private void runOutOfPatience() {
        worker.outbox.now += Retries.PATIENCE_NANOS;
        worker.calls.retries.look(worker.loans);
    }
}
