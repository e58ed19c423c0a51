package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.control.Ledger;
import dev.knotwork.protocol.RunMessage.Accepted;
import dev.knotwork.protocol.RunMessage.Cancel;
import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.protocol.RunMessage.Goodbye;
import dev.knotwork.protocol.RunMessage.Withdraw;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Status.State;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.values.call.Outcomes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only a goodbye or a cancel says how a run has ended. */
class RunStateScenarioTest extends Scenario {
    private Probe client;
    private Probe worker;

    @BeforeEach
    void finishOneCall() {
        startHubs(2);
        worker = worker(1);
        client = client(0, RUN);
        say(worker, new Demand(RUN, 9, 0, true, 0));
        say(client, job(RUN, 0, 1, false));
        say(worker, new Answer(RUN, new Ticket(0, 0), new byte[1]));
    }

    @Test
    void aRunWithoutItsClientIsDetachedAndThenAbandonedAndGoesOnIfTheClientReturns() throws IOException {
        client.link.close();
        network.run(1000);
        assertThat(state()).isEqualTo(State.DETACHED);
        network.run(5000);
        assertThat(state()).isEqualTo(State.ABANDONED);
        changeLeader();
        assertThat(state()).isEqualTo(State.ABANDONED);

        client(1, RUN);

        assertThat(state()).isEqualTo(State.RUNNING);
    }

    @Test
    void aNewLeaderWaitsForAClientThatWentWithTheOldOne() throws IOException {
        network.run(500);
        hubs.getFirst().kill();
        changeLeader();
        network.run(10_000);

        assertThat(state()).isEqualTo(State.DETACHED);
        network.run(10_000);
        assertThat(state()).isEqualTo(State.ABANDONED);
    }

    @Test
    void aClientThatWasAwayHearsThatItsRunWasCancelled() throws IOException {
        client.link.close();
        network.run(60_000);

        assertThat(query(Status.Run.class, "cancel", "abc").state()).isEqualTo(State.CANCELLED);

        changeLeader();
        assertThat(client(1, RUN).take(Cancel.class)).hasSize(1);
    }

    @Test
    void aCancelOutlastsTheListOfRuns() throws IOException {
        cancelAndEndHundredsOfRuns();

        assertThat(client(1, RUN).take(Cancel.class)).hasSize(1);
        assertThat(query(Status.Run.class, "cancel", "abc").state()).isEqualTo(State.CANCELLED);
    }

    @Test
    void anOldCancelOutlastsACheckpointAndALeader() throws IOException {
        cancelAndEndHundredsOfRuns();
        List<byte[]> checkpoint = ledger.snapshot().toList();
        ledger = new Ledger();
        for (byte[] entry : checkpoint) {
            ledger.apply(ByteBuffer.wrap(entry));
        }
        changeLeader();

        Probe returned = client(1, RUN);
        say(returned, job(RUN, 1, 1, false));

        assertThat(returned.take(Accepted.class)).isEmpty();
        assertThat(returned.take(Cancel.class)).isNotEmpty();
    }

    @Test
    void aWithdrawnCallIsNotCountedByAnyLeader() throws IOException {
        Withdraw withdraw = new Withdraw(RUN, List.of(new Ticket(1, 1), new Ticket(1, 2), new Ticket(2, 0)));
        say(client, job(RUN, 1, 3, false), job(RUN, 2, 1, false), withdraw, withdraw);
        assertCounts(1, 2);
        network.run(2000);

        changeLeader();
        assertCounts(1, 2);
        say(client, job(RUN, 1, 3, true), job(RUN, 2, 1, true), withdraw);
        assertCounts(1, 2);

        say(worker, new Answer(RUN, new Ticket(1, 0), new byte[1]));
        assertCounts(2, 2);
        network.run(2000);
        elect(0);
        network.run(600);
        assertCounts(2, 2);
    }

    @Test
    void aGoodbyeIsConfirmedOnlyWhenTheNextLeaderWouldKnowIt() throws IOException {
        say(client, job(RUN, 1, 4, false));
        controlLog.delay = 300 * MILLI;
        say(client, new Goodbye(RUN, Ending.FINISHED, true));
        assertThat(client.take(Goodbye.class)).isEmpty();
        network.run(700);
        assertThat(client.take(Goodbye.class)).hasSize(1);
        client.link.close();

        changeLeader();

        assertThat(query(Status.Run.class, "cancel", "abc"))
                .extracting(Status.Run::state, Status.Run::finished, Status.Run::accepted)
                .containsExactly(State.FINISHED, 1L, 1L);
    }

    @Test
    void aCallThatFailsAfterTheGoodbyeFailsTheRun() throws IOException {
        say(client, job(RUN, 1, 1, false), goodbye(RUN));
        assertThat(state()).isEqualTo(State.DETACHED);

        say(worker, new Answer(RUN, new Ticket(1, 0), Outcomes.failure("no")));

        assertThat(state()).isEqualTo(State.FAILED);
    }

    private void cancelAndEndHundredsOfRuns() throws IOException {
        client.link.close();
        assertThat(query(Status.Run.class, "cancel", "abc").state()).isEqualTo(State.CANCELLED);
        for (int later = 1; later <= 400; later++) {
            Probe other = client(0, RUN + later);
            say(other, goodbye(RUN + later));
            other.link.close();
        }
        network.run(10_000);
        assertThat(ask("cancel", "abc").text()).contains("knows no run");
    }

    private void assertCounts(long finished, long accepted) throws IOException {
        assertThat(query(Status.Run[].class, "runs")[0])
                .extracting(Status.Run::finished, Status.Run::accepted)
                .containsExactly(finished, accepted);
    }

    private void changeLeader() {
        elect(1);
        network.run(600);
    }

    private State state() throws IOException {
        return query(Status.Run[].class, "runs")[0].state();
    }
}
