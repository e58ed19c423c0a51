package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.RunMessage.Open;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.FailedHere;
import dev.knotwork.protocol.WorkMessage.Ruling;
import dev.knotwork.protocol.WorkMessage.Runs;
import dev.knotwork.protocol.WorkMessage.SucceededElsewhere;
import dev.knotwork.protocol.WorkMessage.Tasks;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.LocalFailure;
import dev.knotwork.values.call.Outcomes;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Failures that may be one worker's own. */
class LocalFailureScenarioTest extends Scenario {
    private static final byte[] FAILURE = Outcomes.failure(LocalFailure.SET_UP_ALIKE);
    private static final Task NESTED = new Task(KEY, "f", new byte[0], 1, null);

    private List<Probe> workers = List.of();

    @Test
    void aNestedCallIsTriedOnThreeWorkersAndThenFails() {
        start(5);
        Probe first = workers.getFirst();
        fail(first, KEY, NESTED);
        Probe second = taker();
        fail(second, KEY, NESTED);
        Probe third = taker();
        fail(third, KEY, NESTED);

        assertThat(first.take(Ruling.class)).singleElement().matches(ruling -> !ruling.stands());
        assertThat(third.take(Ruling.class))
                .containsExactly(new Ruling(name(third), KEY, true, List.of(name(first), name(second), name(third))));
        assertThat(workers).allMatch(worker -> worker.take(Tasks.class).isEmpty());
    }

    @Test
    void aCallThatNoOtherWorkerTakesUpFailsInTheEnd() {
        start(2);
        IntStream.range(0, 12).forEach(_ -> fail(workers.getFirst(), KEY, NESTED));

        assertThat(workers.getFirst().take(Ruling.class))
                .map(Ruling::stands)
                .containsOnlyOnce(true)
                .endsWith(true);
    }

    @Test
    void aTopLevelCallsErrorNamesTheWorkers() {
        Probe client = start(2);
        Task task = deal(client, 1).getFirst();
        fail(workers.getFirst(), task);
        assertThat(client.take(Answer.class)).isEmpty();
        fail(taker(), task);

        byte[] outcome = client.take(Answer.class).getFirst().outcome();
        assertThat(Outcomes.describe(outcome)).contains(name(workers.getFirst()) + ", " + name(workers.getLast()));
        assertThat(Outcomes.isFailure(outcome)).isTrue();
        assertThat(LocalFailure.is(outcome)).as("to be tried again by a caller").isFalse();
    }

    @Test
    void aTopLevelCallOutlastsTheWorkerThatTriesItAgain() {
        Task task = deal(start(2), 1).getFirst();
        fail(workers.getFirst(), task);
        taker().link.close();
        network.run(1000);

        assertThat(taker()).isSameAs(workers.getFirst());
    }

    @Test
    void aWorkerIsBarredOnlyForCallsThatSucceedElsewhereAndNotIfItIsTheLast() {
        deal(start(2), 3);
        Probe sick = workers.getFirst();
        IntStream.range(0, 20).forEach(i -> fail(sick, new Key(i, i), NESTED));
        assertThat(sick.take(Runs.class).getLast().runs()).hasSize(1);
        Probe sound = taker();

        IntStream.range(0, 5).forEach(i -> say(sick, new SucceededElsewhere(RUN, name(sick), new Key(i, i))));
        say(sick, new Demand(RUN, 9, 0, true, 3));
        network.run(1000);
        assertThat(sick.take(Runs.class).getLast().runs()).isEmpty();
        assertThat(sick.take(Tasks.class)).isEmpty();
        assertThat(sound.take(Tasks.class)).flatMap(Tasks::tasks).hasSize(3);

        sound.link.close();
        network.run(1000);
        assertThat(sick.take(Runs.class).getLast().runs()).hasSize(1);
        say(sick, new Demand(RUN, 9, 0, true, 0));
        network.run(1000);
        assertThat(sick.take(Tasks.class)).flatMap(Tasks::tasks).hasSize(3);
    }

    @Test
    void topLevelCallsThatSucceedElsewhereBarAWorkerToo() {
        Probe client = start(2);
        for (Task task : deal(client, 5)) {
            fail(workers.getFirst(), task);
            say(taker(), new Answer(RUN, Objects.requireNonNull(task.ticket()), new byte[] {0x20, 7}));
        }
        network.run(300);

        assertThat(client.take(Answer.class)).hasSize(5).noneMatch(answer -> Outcomes.isFailure(answer.outcome()));
        assertThat(workers.getFirst().take(Runs.class).getLast().runs()).isEmpty();
    }

    @Test
    void aNewLeaderWaitsForTheOtherWorkersBeforeAFailureStands() {
        start(1);
        elect(1);
        network.run(1000);
        fail(workers.getFirst(), KEY, NESTED);
        network.run(3000);
        assertThat(workers.getFirst().take(Ruling.class)).isEmpty();

        Probe sound = worker(1);
        network.run(300);
        assertThat(workers.getFirst().take(Ruling.class)).singleElement().matches(ruling -> !ruling.stands());
        assertThat(sound.takeTasks()).hasSize(1);
    }

    @Test
    void theFailureStandsIfNoOtherWorkerComes() {
        start(1);
        elect(1);
        network.run(1000);
        fail(workers.getFirst(), KEY, NESTED);
        network.run(6000);
        assertThat(workers.getFirst().take(Ruling.class)).singleElement().matches(Ruling::stands);
    }

    /** Starts workers on two hubs, and returns the run's client. */
    private Probe start(int count) {
        startHubs(2);
        workers = IntStream.range(0, count).mapToObj(i -> worker(i % 2)).toList();
        Probe client = client(0);
        say(client, new Open(RUN, "model", "ann"));
        network.run(1100);
        return client;
    }

    /** Has the first worker take some top-level calls. */
    private List<Task> deal(Probe client, int count) {
        say(client, job(RUN, 1, count, false));
        say(workers.getFirst(), new Demand(RUN, count, 0, true, 0));
        network.run(300);
        return workers.getFirst().take(Tasks.class).stream()
                .flatMap(some -> some.tasks().stream())
                .toList();
    }

    private void fail(Probe worker, Task topLevel) {
        fail(worker, Objects.requireNonNull(topLevel.ticket()).key(RUN), topLevel);
    }

    private void fail(Probe worker, Key key, Task task) {
        say(worker, new FailedHere(RUN, name(worker), key, List.of(task), FAILURE));
    }

    /** The one worker that has been dealt anything since the last look. */
    private Probe taker() {
        List<Probe> takers = workers.stream()
                .filter(worker -> !worker.take(Tasks.class).isEmpty())
                .toList();
        assertThat(takers).hasSize(1);
        return takers.getFirst();
    }

    private static String name(Probe worker) {
        return worker.link.hello().name();
    }
}
