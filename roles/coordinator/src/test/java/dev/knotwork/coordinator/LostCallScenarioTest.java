package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Demand;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two workers on two hubs have three calls each, and a thousand more wait. */
class LostCallScenarioTest extends Scenario {
    private Probe survivor;
    private Probe victim;
    private List<Integer> victims;

    @BeforeEach
    void dealTheFirstCalls() {
        startHubs(2);
        Probe client = client(0, RUN);
        survivor = worker(0);
        victim = worker(1);
        say(survivor, new Demand(RUN, 3, 0, true, 0));
        say(victim, new Demand(RUN, 3, 0, true, 0));
        say(client, job(RUN, 0, 1000, true));
        network.run(1100);
        assertThat(survivor.takeTasks()).hasSize(3);
        victims = indexes(victim.takeTasks());
        assertThat(victims).hasSize(3);
    }

    @Test
    void lostCallsGoAtOnceToAWorkerThatWantsNothing() {
        victim.link.close();
        network.run(300);
        List<Task> tasks = survivor.takeTasks();
        assertThat(indexes(tasks)).isEqualTo(victims);
        assertThat(tasks).allMatch(Task::lost);
    }

    @Test
    void lostCallsThatFoundNoWorkerGoBeforeNewOnes() {
        survivor.link.close();
        victim.link.close();
        network.run(1000);
        Probe newcomer = worker(0);
        say(newcomer, new Demand(RUN, 8, 0, true, 0));
        assertThat(indexes(newcomer.takeTasks().subList(0, 6))).containsAll(victims);
    }

    @Test
    void aNewLeaderSoonReachesTheCallsThatWereLostWithTheOldOne() {
        elect(-1);
        network.run(15);
        victim.link.close();
        network.run(15);
        elect(1);
        network.run(1000);
        say(survivor, new Demand(RUN, 12, 0, true, 3));
        assertThat(indexes(survivor.takeTasks())).containsAll(victims);
    }

    @Test
    void aNewLeaderSpreadsTheOldestCallsOverWorkersThatWantNothing() {
        List<Probe> others = List.of(survivor, worker(0), worker(1));
        others.subList(1, 3).forEach(worker -> say(worker, new Demand(RUN, 0, 0, false, 0)));
        elect(-1);
        network.run(15);
        victim.link.close();
        network.run(15);
        elect(1);
        network.run(1000);

        List<Task> tasks =
                others.stream().flatMap(worker -> worker.takeTasks().stream()).toList();
        assertThat(indexes(tasks)).containsAll(victims);
        assertThat(tasks).allMatch(Task::lost);
    }

    private static List<Integer> indexes(List<Task> tasks) {
        return tasks.stream().map(task -> task.ticket().index()).toList();
    }
}
