package dev.knotwork.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.WorkMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A worker whose link to its hub is slow, or has been down. */
class HubLinkTest {
    private final TestWorker worker = new TestWorker();
    private final Scheduler scheduler = worker.newScheduler();
    private final Link link = worker.newLink();

    @BeforeEach
    void openRun() {
        scheduler.tick(0);
        scheduler.opened(link);
        scheduler.received(link, new WorkMessage.Runs(List.of(new WorkMessage.OpenRun(1, false))));
    }

    @Test
    void whateverWasToldBeforeALinkOpensIsToldAgain() {
        worker.idleSlots = TestWorker.SLOTS;
        scheduler.tick(1);
        assertThat(worker.takeSent()).hasAtLeastOneElementOfType(WorkMessage.Demand.class);

        scheduler.opened(link);
        scheduler.tick(2);
        assertThat(worker.takeSent()).hasAtLeastOneElementOfType(WorkMessage.Demand.class);
    }

    @Test
    @Timeout(60)
    void whileTheLinkIsBackedUpNoTaskStartsAndNoLargeAnswerIsHandedIn() throws InterruptedException {
        scheduler.received(link, new WorkMessage.Tasks(1, List.of(TestWorker.task())));
        scheduler.tick(1);
        Attempt begun = worker.ready.remove();
        worker.isLinkBackedUp = true;
        scheduler.received(link, new WorkMessage.Tasks(1, List.of(TestWorker.task())));
        scheduler.tick(2);

        assertThat(worker.ready).isEmpty();
        AnswerGate.pass(begun, TestWorker.VALUE);
        Thread large = Thread.ofPlatform().daemon().start(() -> AnswerGate.pass(begun, new byte[200_000]));
        assertThat(large.join(Duration.ofMillis(200))).isFalse();

        worker.isLinkBackedUp = false;
        scheduler.tick(3);
        large.join();
        assertThat(worker.ready).hasSize(1);
    }
}
