package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Block;
import dev.knotwork.protocol.RunMessage.Accepted;
import dev.knotwork.protocol.RunMessage.Refused;
import dev.knotwork.protocol.RunMessage.Settled;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.RunMessage.WithdrawJobs;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.Unwanted;
import dev.knotwork.values.call.Template;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose calls travel as spans. */
class SpanScenarioTest extends Scenario {
    private static final int CALLS = 20_000;
    private static final Template TEMPLATE = new Template(new byte[] {32}, new byte[] {9});

    private final Map<Probe, Long> received = new HashMap<>();
    private final BitSet answered = new BitSet();
    private Probe client;

    @BeforeEach
    void openRun() {
        startHubs(2);
        client = client(0, RUN);
    }

    private static Submit range(long job, boolean isCounted, boolean accepted) {
        Block block = isCounted
                ? new Block.Counted(TEMPLATE, 0, CALLS)
                : Block.Listed.of(
                        IntStream.range(0, CALLS).mapToObj(TEMPLATE::with).toList());
        return new Submit(RUN, job, List.of(Task.span(KEY, "f", block, new Ticket(job, 0))), accepted);
    }

    private List<Task> take(Probe worker, int wanted) {
        say(worker, new Demand(RUN, wanted, 0, true, received.getOrDefault(worker, 0L)));
        network.run(150);
        List<Task> tasks = worker.takeTasks();
        received.merge(worker, (long) tasks.size(), Long::sum);
        tasks.forEach(task -> assertThat(task.arguments())
                .isEqualTo(TEMPLATE.with(task.ticket().index())));
        return tasks;
    }

    private void answer(Probe worker, List<Task> tasks) {
        tasks.forEach(task -> worker.send(new Answer(RUN, task.ticket(), task.arguments())));
        network.run(15);
        for (Answer answer : client.take(Answer.class)) {
            assertThat(answer.outcome()).isEqualTo(TEMPLATE.with(answer.ticket().index()));
            assertThat(answered.get(answer.ticket().index()))
                    .as("answered twice")
                    .isFalse();
            answered.set(answer.ticket().index());
        }
    }

    private void finish(Probe worker) {
        for (List<Task> tasks = take(worker, 3001); !tasks.isEmpty(); tasks = take(worker, 3001)) {
            answer(worker, tasks);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theUnansweredPartOfALostWorkersSpanGoesToAnother(boolean isCounted) {
        say(client, range(0, isCounted, false));
        Probe lost = worker(0);
        Probe other = worker(1);
        answer(
                lost,
                take(lost, 1000).stream()
                        .filter(task -> task.ticket().index() % 3 == 0)
                        .toList());

        lost.link.close();
        finish(other);

        assertThat(answered.cardinality()).isEqualTo(CALLS);
        assertThat(received.get(other)).isEqualTo(CALLS - 334);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewLeaderGivesTheClientJustTheAnswersThatItLacks(boolean isCounted) {
        say(client, range(0, isCounted, false));
        Probe worker = worker(1);
        answer(worker, take(worker, 5000));
        network.run(1500);
        answered.clear(100, 200);

        elect(1);
        network.run(1500);
        say(client, new Settled(RUN, 0, answered.toByteArray(), new byte[0]), range(0, isCounted, true));
        finish(worker);

        assertThat(answered.cardinality()).isEqualTo(CALLS);
    }

    @Test
    void aSpanIsFinishedForAClientThatHasGoneThoughItsLeaderGoesToo() throws IOException {
        say(client, range(0, true, false));
        client.link.close();
        elect(1);
        network.run(1500);

        finish(worker(1));

        assertThat(query(Status.Run[].class, "runs")[0].finished()).isEqualTo(CALLS);
    }

    @Test
    void aWithdrawnJobIsDealtNoFurtherAndNotCounted() throws IOException {
        say(client, range(0, true, false));
        Probe worker = worker(1);
        List<Task> tasks = take(worker, 10);
        answer(worker, tasks.subList(0, 8));

        say(client, new WithdrawJobs(RUN, List.of(0L)));

        assertThat(worker.take(Unwanted.class).getFirst().tickets())
                .containsExactly(new Ticket(0, 8), new Ticket(0, 9));
        assertThat(take(worker, 10)).isEmpty();
        assertThat(query(Status.Run[].class, "runs")[0].finished()).isEqualTo(8);
    }

    @Test
    void aWorkerWhoseStretchWasWithdrawnGetsTheNextCall() {
        say(client, range(0, true, false));
        Probe worker = worker(1);
        answer(worker, take(worker, 100));
        answer(worker, take(worker, 10));
        Task next = new Task(KEY, "f", TEMPLATE.with(0), 0, new Ticket(1, 0));
        say(client, new WithdrawJobs(RUN, List.of(0L)), new Submit(RUN, 1, List.of(next), false));

        assertThat(take(worker, 10)).extracting(Task::ticket).containsExactly(next.ticket());
    }

    @Test
    void eachCallOfASpanCountsAgainstTheRunsLimit() {
        say(client, range(0, true, false), range(1, true, false));

        assertThat(client.take(Accepted.class)).containsExactly(new Accepted(RUN, 0));
        assertThat(client.take(Refused.class)).extracting(Refused::job).containsExactly(1L);
    }
}
