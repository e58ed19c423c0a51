package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.MILLI;
import static dev.knotwork.worker.core.TestWorker.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.WorkMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PostponedTest {
    private final TestWorker worker = new TestWorker();

    @AfterEach
    void countersAreTrue() {
        worker.audit();
    }

    private void postpone(Attempt parent, int key) {
        worker.ask(parent, key);
        worker.takeSent();
        refuse(key);
    }

    private void refuse(int key) {
        Attempt refused = worker.grant(key);
        worker.calls.giveBack(Objects.requireNonNull(refused.call()), 8 << 20);
        worker.calls.finish(refused, Outcome.ABANDONED.bytes);
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Release(key(key), CrashCount.NONE));
    }

    /** The attempt of a call, which unlike a task's cannot end without its callees. */
    private Attempt body(int key) {
        worker.ask(worker.parent(), key);
        return worker.grant(key);
    }

    @Test
    void onlyAsManyAreClaimedAgainAsThereIsRoomFor() {
        for (int key = 1; key <= 5; key++) {
            postpone(worker.parent(), key);
        }
        worker.roomForHolders = 3;
        worker.ready.add(worker.parent());
        turn();
        assertThat(worker.takeSent()).hasSize(2).hasOnlyElementsOfType(KeyMessage.Claim.class);
        assertThat(worker.run.agenda.large()).isEqualTo(3);
    }

    private void turn() {
        worker.run.measure();
        worker.run.fill();
    }

    @Test
    void aChainBeneathAHolderGoesOnAtOnceAlthoughItWasPostponedForOthers() {
        Attempt root = body(100);
        for (int key = 1; key <= 10; key++) {
            postpone(root, key);
        }
        Attempt link = body(11);
        worker.holder = link;
        worker.roomForHolders = 0;
        for (int key = 10; key > 0; key--) {
            worker.ask(link, key);
            worker.takeSent();
            refuse(key);
            turn();
            assertThat(worker.takeSent()).containsExactly(new KeyMessage.Claim(key(key)));
            link = worker.grant(key);
            assertThat(link.mayHold(8 << 20)).isTrue();
        }
    }

    @Test
    void nothingIsForcedWhileTheHolderWaitsForACallElsewhere() {
        Attempt holder = body(1);
        worker.ask(holder, 2);
        worker.calls.received(new KeyMessage.Wait(key(2)));
        Attempt root = body(3);
        root.noteHeldMemory();
        worker.ask(root, 4);
        postpone(worker.grant(4), 5);
        worker.holder = holder;
        worker.roomForHolders = 0;
        worker.idleSlots = TestWorker.SLOTS;

        worker.outbox.now += 60_000 * MILLI;
        turn();
        assertThat(worker.takeSent()).containsExactly(new WorkMessage.Due(1, List.of(), List.of(key(2))));
    }

    @Test
    void whatAHolderElsewhereNeedsGoesOnBesideALongStep() {
        Attempt frame = body(1);
        Paused needed = new Paused(frame, 0);
        Paused other = new Paused(body(2), 0);
        worker.roomForHolders = 0;
        worker.longSteps = 1;
        turn();
        assertThat(needed.ends).isEmpty();

        worker.run.due.received(new WorkMessage.Due(1, List.of(), List.of(key(1))));
        worker.run.due.look();
        assertThat(needed.ends).containsExactly(true);
        assertThat(other.ends).isEmpty();
    }

    @Test
    void pausedThreadsGoOnFattestFirstOrWhenNobodyWantsThem() {
        Paused thin = new Paused(body(1), 0);
        Paused fat = new Paused(body(2), 1 << 20);
        worker.roomForHolders = 1;
        turn();
        assertThat(fat.ends).containsExactly(false);
        assertThat(thin.ends).isEmpty();

        worker.roomForHolders = 0;
        worker.calls.close(thin.frame);
        worker.outbox.now += 100 * MILLI;
        turn();
        assertThat(thin.ends).containsExactly(true);
    }

    @Test
    void aCallThatAnotherRunWantsOutlivesTheRunThatGaveItBack() {
        WorkerRun other = new WorkerRun(2, worker, worker.calls, worker.loans, worker.outbox, worker.budget);
        worker.ask(other.frameFor(TestWorker.task()), 1);
        postpone(worker.parent(), 1);
        worker.run.close();

        other.fill();
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Claim(key(1)));
    }

    @Test
    void deepChainsGoOnBesideALongStep() {
        Attempt deep = new Attempt(worker.run, 100, Attempt.BYTES, null, TestWorker.task());
        worker.budget.limit = 0;
        worker.ask(worker.parent(), 1);
        worker.ask(deep, 2);
        worker.grant(1);
        worker.longSteps = 1;
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Claim(key(1)));

        turn();
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Claim(key(2)));
    }

    private final class Paused extends Pause {
        final List<Boolean> ends = new ArrayList<>();

        Paused(Attempt frame, long held) {
            super(frame, held, 8 << 20);
            worker.run.pauses.add(this);
        }

        @Override
        protected boolean isDue() {
            return true;
        }

        @Override
        protected boolean isWithdrawn() {
            return false;
        }

        @Override
        protected void end(boolean forced) {
            ends.add(forced);
        }
    }

    @Test
    void oneThatWasSavedMeanwhileIsNotClaimed() {
        worker.isCaching = true;
        TestWorker.Ask request = worker.ask(worker.parent(), 1);
        worker.takeSent();
        refuse(1);
        worker.ask(worker.parent(), 1);
        worker.calls.received(new KeyMessage.Saved(key(1), TestWorker.VALUE));
        worker.takeSent();

        turn();
        assertThat(worker.takeSent()).isEmpty();
        assertThat(request.answers)
                .singleElement()
                .extracting(answer -> answer.bytes)
                .isEqualTo(TestWorker.VALUE);
    }

    @Test
    void oneThatWasSavedElsewhereMeanwhileDoesNotBegin() {
        TestWorker.Ask request = worker.ask(worker.parent(), 1);
        worker.takeSent();
        refuse(1);
        turn();
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Claim(key(1)));

        worker.calls.received(new KeyMessage.Saved(key(1), TestWorker.VALUE));
        turn();
        assertThat(worker.takeSent()).isEmpty();
        assertThat(worker.ready).isEmpty();
        assertThat(request.answers).hasSize(1);
    }

    @Test
    void oneThatNobodyWantsAnyMoreIsNotClaimed() {
        Attempt parent = worker.parent();
        postpone(parent, 1);
        worker.calls.close(parent);
        turn();
        assertThat(worker.takeSent()).isEmpty();
    }
}
