package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.VALUE;
import static dev.knotwork.worker.core.TestWorker.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleRunTest {
    private final TestWorker worker = new TestWorker();
    private final Scheduler scheduler = worker.newScheduler();
    private final Link link = worker.newLink();

    /** Content stays for as long as any process can reach its name. */
    @Test
    void anOpenRunWithNothingToDoKeepsNoRequest() {
        scheduler.received(link, new WorkMessage.Runs(List.of(new WorkMessage.OpenRun(1, false))));
        scheduler.received(link, new WorkMessage.Tasks(1, List.of(TestWorker.task())));
        scheduler.tick(0);
        Reference<Request> request = runTaskThatLooksAhead();
        scheduler.tick(2);
        scheduler.tick(3);
        System.gc();
        assertThat(request.get()).isNull();
    }

    @Test
    void anOpenRunWithNothingToDoKeepsNoFrameThatWasDue() {
        scheduler.received(link, new WorkMessage.Runs(List.of(new WorkMessage.OpenRun(1, false))));
        Reference<Attempt> frame = runTaskThatIsDue();
        scheduler.tick(2);
        scheduler.tick(3);
        System.gc();
        assertThat(frame.get()).isNull();
    }

    private Reference<Attempt> runTaskThatIsDue() {
        Ticket ticket = new Ticket(1, 0);
        scheduler.received(link, new WorkMessage.Tasks(1, List.of(new Task(key(0), "f", new byte[0], 0, ticket))));
        scheduler.tick(0);
        scheduler.received(link, new WorkMessage.Due(1, List.of(ticket), List.of()));
        scheduler.tick(1);
        Attempt frame = worker.ready.remove();
        scheduler.finish(frame, VALUE);
        return new WeakReference<>(frame);
    }

    private Reference<Request> runTaskThatLooksAhead() {
        Request request = new Request(worker.ready.remove(), worker, key(1), new byte[0]) {
            @Override
            protected Waiter waiter() {
                return Waiter.BODY;
            }

            @Override
            protected boolean mayFindWork() {
                return true;
            }

            @Override
            protected void answer(Outcome outcome) {}
        };
        scheduler.ask(request);
        scheduler.tick(1);
        scheduler.received(link, new KeyMessage.Saved(key(1), VALUE));
        scheduler.finish(request.frame, VALUE);
        return new WeakReference<>(request);
    }
}
