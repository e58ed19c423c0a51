package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.MILLI;
import static dev.knotwork.worker.core.TestWorker.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Task;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One call has a lock and a slot, and so many wait for that lock that they fill the window. */
class BlockedWindowTest {
    private final TestWorker worker = new TestWorker();
    private final Attempt parent = worker.parent();

    @BeforeEach
    void block() {
        worker.longSteps = 1;
        worker.idleSlots = TestWorker.SLOTS - 1;
        worker.blocked = 1000;
    }

    private void pass(int millis) {
        for (int i = 0; i < millis; i += 20) {
            worker.outbox.now += 20 * MILLI;
            worker.run.measure();
            worker.run.fill();
        }
    }

    @Test
    void aTaskOfAnotherRoutinePassesAndOneOfTheSameDoesNot() {
        Task other = new Task(key(0), "g", new byte[0], 0, null);
        worker.run.tasks.addAll(List.of(TestWorker.task(), other));
        pass(3000);
        assertThat(worker.ready).extracting(Attempt::task).containsExactly(other);
        assertThat(worker.run.blocked.extraTasks()).isZero();
    }

    @Test
    void aNewerMapGoesOnAndTheOneThatBlockedDoesNot() {
        worker.map(parent, 1, 100);
        worker.blocked = 0;
        worker.run.measure();
        worker.run.blocked.look();
        block();
        worker.map(worker.parent(), 1001, 2);
        pass(3000);
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Claim(key(1001)), new KeyMessage.Claim(key(1002)));
    }
}
