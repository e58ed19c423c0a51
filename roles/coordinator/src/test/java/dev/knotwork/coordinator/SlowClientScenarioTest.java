package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.RunMessage.Checkpoint;
import dev.knotwork.protocol.RunMessage.Settled;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client that reads its answers more slowly than the workers make them. */
class SlowClientScenarioTest extends Scenario {
    private static final byte[] LARGE = new byte[250_000];

    private Probe client;
    private Probe worker;
    private long received;

    @BeforeEach
    void openTheRun() {
        startHubs(1);
        worker = worker(0);
        client = client(0, RUN);
    }

    @Test
    void answersComeAtTheClientsPaceAndAllComeOnce() {
        say(client, job(RUN, 0, 1000, false));
        List<Ticket> answered = new ArrayList<>();
        for (int round = 0; round < 100 && answered.size() < 1000; round++) {
            work(1000);
            List<Answer> unread = client.take(Answer.class);
            assertThat((long) unread.size() * LARGE.length).isLessThan(20 << 20);
            unread.forEach(answer -> answered.add(answer.ticket()));
            client.take(Checkpoint.class).forEach(client::send);
        }
        assertThat(answered).hasSize(1000).doesNotHaveDuplicates();
    }

    @Test
    void nothingIsDealtWhileTheClientIsBehindAndItsCallsFinishOnceItHasGone() throws IOException {
        say(client, job(RUN, 0, 200, false));
        assertThat(work(100)).isEqualTo(100);
        assertThat(work(100)).isZero();
        client.link.close();
        network.run(15);
        assertThat(work(100)).isEqualTo(100);
        assertThat(query(Status.Run[].class, "runs")[0].finished()).isEqualTo(200);
    }

    @Test
    void aRepeatedJobRunsOnlyTheCallsThatTheClientLacks() {
        say(client, job(RUN, 0, 3, false), job(RUN, 1, 3, false));
        work(5);
        client.take(Answer.class);
        byte[] firstTwo = {0b11};
        say(client, new Settled(RUN, 0, firstTwo, firstTwo), job(RUN, 0, 3, true));
        say(client, new Settled(RUN, 1, new byte[] {0b1}, new byte[0]), job(RUN, 1, 3, true));
        work(9);
        assertThat(client.take(Answer.class))
                .extracting(Answer::ticket)
                .containsExactlyInAnyOrder(new Ticket(0, 2), new Ticket(1, 1), new Ticket(1, 2));
    }

    /** Asks for calls and answers them. Returns how many there were. */
    private int work(int wanted) {
        say(worker, new Demand(RUN, wanted, 0, true, received));
        List<Task> tasks = worker.takeTasks();
        received += tasks.size();
        tasks.forEach(task -> worker.send(new Answer(RUN, task.ticket(), LARGE)));
        network.run(15);
        return tasks.size();
    }
}
