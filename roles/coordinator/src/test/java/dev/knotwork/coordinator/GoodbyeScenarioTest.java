package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.RunMessage.Goodbye;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class GoodbyeScenarioTest extends Scenario {
    /** A script may stop the cluster for an upgrade as soon as its last run has ended. */
    @Test
    void theLogHasNoUnfinishedWorkOnceAClientsGoodbyeIsAnswered() {
        startHubs(1);
        Probe worker = worker(0);
        Probe client = client(0, RUN);
        say(client, job(RUN, 1, 1, false));
        network.run(500);
        assertThat(ledger.hasUnfinishedWork()).isTrue();
        controlLog.delay = 200_000_000;

        say(worker, new Answer(RUN, new Ticket(1, 0), new byte[] {1}));
        say(client, goodbye(RUN));
        AtomicInteger early = count(message -> message instanceof Goodbye && ledger.hasUnfinishedWork());
        assertThat(client.take(Goodbye.class)).isEmpty();
        network.run(1000);

        assertThat(client.take(Goodbye.class)).hasSize(1);
        assertThat(early).hasValue(0);
    }
}
