package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.RunMessage.Refused;
import dev.knotwork.protocol.RunMessage.Withdraw;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Envelope;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallMetricsScenarioTest extends Scenario {
    @Test
    void eachCallCountsOnceByItsOutcomeAndItsWait() throws IOException {
        startHubs(1);
        Probe worker = worker(0);
        Probe client = client(0, RUN);
        say(client, job(RUN, 1, 5, false));
        say(worker, new Demand(RUN, 5, 0, true, 0));
        Answer value = new Answer(RUN, new Ticket(1, 0), outcome(Envelope.VALUE));
        say(worker, value, value, new Answer(RUN, new Ticket(1, 1), outcome(Envelope.THROWN)));
        say(client, new Withdraw(RUN, List.of(new Ticket(1, 3))));
        network.run(12_000);
        say(worker, new Answer(RUN, new Ticket(1, 2), Outcomes.failure("It crashed.")));

        Status.Calls calls = query(Status.class, "status").calls();

        assertThat(List.of(calls.answered(), calls.thrown(), calls.failed(), calls.refused()))
                .containsExactly(3L, 1L, 1L, 0L);
        assertThat(calls.waits().get(Status.Calls.WAIT_SECONDS.indexOf(30.0))).isOne();
        assertThat(calls.waitSeconds()).isBetween(12.0, 15.0);
    }

    @Test
    void aRefusedJobCountsForAllItsCalls() throws IOException {
        freeDisk = 1;
        startHubs(1);
        network.run(2000);
        Probe client = client(0, RUN);
        say(client, job(RUN, 1, 5, false));

        assertThat(client.take(Refused.class)).hasSize(1);
        assertThat(query(Status.class, "status").calls().refused()).isEqualTo(5);
    }

    private static byte[] outcome(int kind) {
        return new byte[] {(byte) (Envelope.FORMAT << 5 | kind), 0};
    }
}
