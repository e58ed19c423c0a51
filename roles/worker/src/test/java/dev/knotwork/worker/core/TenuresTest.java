package dev.knotwork.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Recomputable;
import org.junit.jupiter.api.Test;

class TenuresTest {
    @Test
    void aLambdaThatHasWrittenAnswersOnlyOnceThatIsSaved() {
        TestWorker worker = new TestWorker();
        Tenures tenures = new Tenures(worker.outbox, worker.calls, worker.newScheduler());
        Ticket ticket = new Ticket(1, 0);
        Key key = ticket.key(worker.run.id);
        Attempt lambda = worker.run.frameFor(new Task(TestWorker.key(0), "f", new byte[0], 0, ticket));
        tenures.ask(lambda, 0, (_, _) -> {});
        long actor = ((KeyMessage.Confirm) worker.takeSent().getLast()).actor();
        tenures.received(new KeyMessage.Confirmed(key, actor, 0, 0));
        byte[] value = Recomputable.marked(TestWorker.VALUE);

        assertThat(tenures.holdBack(lambda, TestWorker.VALUE)).isTrue();
        tenures.look();
        assertThat(worker.takeSent())
                .hasSize(2)
                .allSatisfy(offer ->
                        assertThat(((KeyMessage.Confirm) offer).value()).isEqualTo(value));
        assertThat(lambda.ended).isFalse();

        tenures.received(new KeyMessage.Saved(key, value));
        assertThat(lambda.ended).isTrue();
    }
}
