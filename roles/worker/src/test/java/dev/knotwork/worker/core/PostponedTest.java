package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.MILLI;
import static dev.knotwork.worker.core.TestWorker.VALUE;
import static dev.knotwork.worker.core.TestWorker.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PostponedTest {
    private final TestWorker worker = new TestWorker();
    private final Postponed postponed = worker.run.postponed;

    @AfterEach
    void countersAreTrue() {
        worker.audit();
    }

    private void postpone(Attempt parent, int key) {
        worker.ask(parent, key);
        worker.takeSent();
        postponed.add(worker.grant(key), 8 << 20);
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
        postponed.resume(1);
        assertThat(worker.takeSent()).hasSize(2).hasOnlyElementsOfType(KeyMessage.Claim.class);
        assertThat(postponed.size()).isEqualTo(3);
    }

    @Test
    void aCallThatAHolderHereWaitsForIsForcedAtOnce() {
        Attempt holder = body(1);
        holder.noteHeldMemory();
        postpone(holder, 2);
        worker.roomForHolders = 0;

        postponed.force();
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Claim(key(2)));
        assertThat(worker.grant(2).mayHold(8 << 20)).isTrue();
    }

    @Test
    void anyOtherIsForcedAfterADelay() {
        postpone(body(1), 2);
        postponed.force();
        assertThat(worker.takeSent()).isEmpty();

        worker.outbox.now += 1000 * MILLI;
        postponed.force();
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Claim(key(2)));
    }

    @Test
    void oneThatWasSavedMeanwhileIsNotClaimed() {
        postpone(worker.parent(), 1);
        worker.calls.received(new KeyMessage.Saved(key(1), VALUE));
        postponed.resume(0);
        assertThat(worker.takeSent()).isEmpty();
    }
}
