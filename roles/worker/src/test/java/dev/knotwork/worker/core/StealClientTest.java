package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.MILLI;
import static dev.knotwork.worker.core.TestWorker.SLOTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.WorkMessage;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class StealClientTest {
    private final TestWorker worker = new TestWorker();
    private final StealClient client = new StealClient(worker.run, worker, worker.outbox);

    private WorkMessage.Demand demand() {
        client.update();
        return (WorkMessage.Demand) worker.takeSent().getLast();
    }

    @Test
    void anIdleWorkerFirstAsksForOneTaskForEachSlotAndDoesNotRepeatItself() {
        worker.idleSlots = SLOTS;
        assertThat(demand()).isEqualTo(new WorkMessage.Demand(1, SLOTS, 0, true, 0));
        client.update();
        assertThat(worker.takeSent()).isEmpty();
    }

    @Test
    void aNewHubHearsTheDemandAgain() {
        worker.idleSlots = SLOTS;
        WorkMessage.Demand first = demand();
        client.linkClosed();
        assertThat(demand()).isEqualTo(first);
    }

    @Test
    void itAsksForNothingWithoutMemory() {
        worker.idleSlots = SLOTS;
        worker.run.budget.use(worker.budget.limit);
        client.update();
        assertThat(worker.takeSent()).isEmpty();
    }

    @Test
    void aThiefGetsAtMostHalf() {
        client.take(Collections.nCopies(100, TestWorker.task()));
        worker.outbox.now += 1000 * MILLI;
        client.give(1000);
        var given = (WorkMessage.Tasks) worker.takeSent().getFirst();
        assertThat(given.tasks()).hasSizeBetween(40, 50);
        assertThat(worker.run.tasks.size()).isEqualTo(100 - given.tasks().size());
    }

    @Test
    void theStockDoublesWhileThievesTakeHalfOfIt() {
        worker.run.window.size = 1000;
        int first = worker.run.stock();

        worker.run.give(first / 2);
        worker.run.give(first);
        assertThat(worker.run.stock()).isEqualTo(4 * first);

        worker.outbox.now += 1000 * MILLI;
        assertThat(worker.run.stock()).isEqualTo(first);
    }

    @Test
    void anIdleWorkerWhoseWindowCannotWidenYetWaitsForNoBatch() {
        worker.idleSlots = SLOTS;
        worker.map(worker.parent(), 1, 1000);
        worker.run.beginTurn();
        worker.run.fill();
        worker.run.beginTurn();

        assertThat(worker.run.window.patience).isZero();
    }

    @Test
    void aDrainingWorkerHandsBackEveryTaskAndWantsNoMore() {
        worker.idleSlots = SLOTS;
        client.take(Collections.nCopies(100, TestWorker.task()));
        client.withdraw();
        assertThat(((WorkMessage.Tasks) worker.takeSent().getLast()).tasks()).hasSize(100);
        assertThat(demand().want()).isZero();
    }
}
