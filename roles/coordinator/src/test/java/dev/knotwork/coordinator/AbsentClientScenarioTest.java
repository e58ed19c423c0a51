package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.protocol.RunMessage.Goodbye;
import dev.knotwork.protocol.RunMessage.Reached;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.values.call.OutOfTurn;
import dev.knotwork.values.call.Outcomes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The control leader gives turns to the calls of a client that has gone. */
class AbsentClientScenarioTest extends Scenario {
    private static final long MAP = 77;
    private static final byte[] RETURNED = {0, 1};
    private static final byte[] FAILED = Outcomes.failure("no");

    /** The indexes of the calls that were dealt in their turn. */
    private final List<Integer> made = new ArrayList<>();

    private Probe worker;
    private long received;

    @BeforeEach
    void startWorker() {
        startHubs(1);
        worker = worker(0);
    }

    /** One call for each index, with that as its argument. */
    private static Submit ahead(long job, boolean isPlaced, int... indexes) {
        List<Task> tasks = new ArrayList<>();
        List<Place.Stretch> places = new ArrayList<>();
        for (int index : indexes) {
            places.add(new Place.Stretch(tasks.size(), 1, new Place(MAP, index, 0)));
            tasks.add(
                    new Task(KEY, Task.marked("f", true), new byte[] {(byte) index}, 0, new Ticket(job, tasks.size())));
        }
        return new Submit(RUN, job, tasks, false, isPlaced ? places : List.of(), false);
    }

    private void submitAndLeave(Submit... jobs) {
        Probe client = client(0, RUN);
        say(client, jobs);
        say(client, new Goodbye(RUN, Ending.ABANDONED, false));
        client.link.close();
    }

    private void work(int rounds, IntPredicate needsTurn, IntPredicate fails) {
        for (int round = 0; round < rounds; round++) {
            say(worker, new Demand(RUN, 100, 0, true, received));
            network.run(300);
            for (Task task : worker.takeTasks()) {
                received++;
                int index = task.arguments()[0];
                boolean isAhead = Task.isAhead(task.routine());
                if (!isAhead) {
                    made.add(index);
                }
                byte[] outcome =
                        isAhead && needsTurn.test(index) ? OutOfTurn.outcome() : fails.test(index) ? FAILED : RETURNED;
                worker.send(new Answer(RUN, task.ticket(), outcome));
            }
        }
    }

    private Status.Run ended() throws IOException {
        Status.Run run = query(Status.Run[].class, "runs")[0];
        assertThat(run.state().isOpen()).isFalse();
        return run;
    }

    @Test
    void turnsFollowTheItemsAndNotTheTickets() throws IOException {
        submitAndLeave(ahead(0, true, 3, 1), ahead(1, true, 4, 2, 0));

        work(20, index -> index != 2, _ -> false);

        assertThat(made).containsExactly(0, 1, 3, 4);
        assertThat(ended().finished()).isEqualTo(5);
    }

    @Test
    void callsThatStoppedWhileTheirClientWasThereOutlastIt() throws IOException {
        Probe client = client(0, RUN);
        say(client, new Reached(RUN, MAP, 0), ahead(0, true, 0, 1, 2, 3));
        work(5, _ -> true, _ -> false);
        assertThat(made).containsExactly(0);

        say(client, new Reached(RUN, MAP, 1));
        work(5, _ -> true, _ -> false);
        assertThat(made).containsExactly(0, 1);

        say(client, new Goodbye(RUN, Ending.ABANDONED, false));
        client.link.close();
        work(20, _ -> true, _ -> false);
        assertThat(made).containsExactly(0, 1, 2, 3);
        assertThat(ended().finished()).isEqualTo(4);
    }

    @Test
    void aMapThatItsClientHasLeftGetsNoTurns() throws IOException {
        say(client(0, RUN), new Reached(RUN, MAP, 0), ahead(0, true, 0, 1, 2));

        work(50, _ -> true, _ -> false);

        assertThat(made).containsExactly(0);
        assertThat(query(Status.Run[].class, "runs")[0].finished()).isEqualTo(3);
    }

    @Test
    void noTurnComesAfterAFailure() throws IOException {
        submitAndLeave(ahead(0, true, 0, 1, 2, 3));

        work(20, index -> index != 1, index -> index == 1);

        assertThat(made).containsExactly(0);
        assertThat(ended().finished()).isEqualTo(2);
    }

    @Test
    void norAfterAnItemThatWasNeverSent() throws IOException {
        submitAndLeave(ahead(0, true, 0, 2));

        work(20, _ -> true, _ -> false);

        assertThat(made).containsExactly(0);
        assertThat(ended().finished()).isEqualTo(1);
    }

    @Test
    void callsWithNoPlaceFinishIfTheyNeededOnlyWhatAnotherHasSaved() throws IOException {
        submitAndLeave(ahead(0, true, 0), ahead(1, false, 1, 2, 3));

        work(20, index -> made.isEmpty() || index == 3, _ -> false);

        assertThat(made).containsExactly(0);
        assertThat(ended().finished()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewLeaderKnowsWhetherAFinishedJobHadReturned(boolean fails) throws IOException {
        submitAndLeave(ahead(0, true, 0), ahead(1, true, 1));
        say(worker, new Demand(RUN, 1, 0, true, received++));
        say(worker, new Answer(RUN, worker.takeTasks().getFirst().ticket(), fails ? FAILED : RETURNED));
        network.run(1000);

        elect(1);
        network.run(2000);
        work(20, _ -> true, _ -> false);

        assertThat(made).isEqualTo(fails ? List.of() : List.of(1));
        assertThat(ended().finished()).isEqualTo(fails ? 1 : 2);
    }
}
