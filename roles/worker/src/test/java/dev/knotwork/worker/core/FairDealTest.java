package dev.knotwork.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import org.junit.jupiter.api.Test;

class FairDealTest {
    @Test
    void aDealOutlastsTheBacklogOnlyBetweenMachines() {
        assertThat(outlastsBacklog(new TestWorker(false))).isTrue();
        assertThat(outlastsBacklog(new TestWorker(true))).isFalse();
    }

    private static boolean outlastsBacklog(TestWorker worker) {
        worker.run.deal.hasBacklog = true;
        worker.run.reviewDeal();
        for (int i = 0; i < 8 * TestWorker.SLOTS; i++) {
            worker.run.frameFor(new Task(TestWorker.key(0), "f", new byte[0], 0, new Ticket(1, i)));
        }
        worker.run.deal.hasBacklog = false;
        worker.run.reviewDeal();
        return worker.run.dealing;
    }
}
