package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.NodeMessage.Leaving;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.Usage;
import dev.knotwork.protocol.NodeMessage.Vitals;
import dev.knotwork.protocol.RunMessage.Age;
import dev.knotwork.protocol.RunMessage.Printed;
import dev.knotwork.protocol.RunMessage.Settled;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What operators are told outlasts a change of leader. */
class ReportsScenarioTest extends Scenario {
    private Probe first;
    private Probe second;

    @BeforeEach
    void connectTwoWorkers() {
        startHubs(2);
        first = worker(0);
        second = worker(1);
        pass(2);
    }

    @Test
    void aLostWorkerIsListedByTheNextLeaderWithItsAge() throws IOException {
        first.link.close();
        pass(200);

        elect(1);
        pass(1);

        assertThat(lost()).singleElement().satisfies(worker -> {
            assertThat(worker.name()).isEqualTo("w1");
            assertThat(worker.secondsAgo()).isBetween(195.0, 202.0);
        });
    }

    @Test
    void aWorkerThatGoesWithItsLeaderAndItsHubIsLost() throws IOException {
        elect(-1);
        hubs.getFirst().kill();
        second.link.close();
        pass(1);

        elect(1);
        pass(3);

        assertThat(lost()).extracting(Status.LostWorker::name).containsExactly("w1", "w2");
    }

    @Test
    void aWorkerThatDrainsIsNotLostEvenIfThereIsNoLeaderToHearIt() throws IOException {
        drain(first, 1);
        pass(3);
        assertThat(lost()).isEmpty();

        elect(-1);
        pass(1);
        drain(second, 2);
        elect(1);
        pass(3);

        assertThat(lost()).isEmpty();
    }

    @Test
    void workersAreNotMissedAfterARestartOfTheWholeCluster() throws IOException {
        elect(-1);
        hubs.forEach(Network.Node::kill);
        hubs.clear();
        startHubs(2);

        for (int leader = 0; leader < 2; leader++) {
            elect(leader);
            pass(3);
            assertThat(lost()).isEmpty();
        }
    }

    @Test
    void theTableAndTheLogKeepWhatALostWorkerDid() throws IOException {
        say(client(1, RUN), job(RUN, 0, 1, false));
        say(first, report(1, usage("heavy", 100, 900)), new Printed(RUN, "héllo"));
        say(second, report(2, usage("heavy", 10, 90), usage("light", 50, 200)));
        pass(2);
        first.link.close();
        elect(1);
        pass(1);

        say(second, report(2, usage("heavy", 20, 180), usage("light", 60, 240)));
        say(worker(0), report(3, usage("heavy", 1, 9)));

        assertThat(query(RunSummary.class, "run", "abc").functions())
                .extracting(RunSummary.Totals::name, RunSummary.Totals::executions)
                .containsExactly(tuple("heavy", 121L), tuple("light", 60L));
        assertThat(query(String.class, "logs", "abc")).isEqualTo("héllo");
    }

    @Test
    void aNewLeaderDoesNotDealAgainWhatADetachedRunHasFinished() {
        Probe client = client(1, RUN);
        say(first, new Demand(RUN, 3, 0, true, 0));
        say(client, job(RUN, 0, 4, false));
        client.link.close();
        say(first, answer(0), answer(2));
        pass(2);
        hubs.getFirst().kill();
        elect(1);

        say(second, new Demand(RUN, 9, 0, true, 0));
        pass(2);

        assertThat(second.takeTasks()).extracting(task -> task.ticket().index()).containsExactly(1, 3);
    }

    @Test
    void theRateStaysTheSameUnderANewLeader() throws IOException {
        Probe client = client(1, RUN);
        say(client, job(RUN, 0, 4000, false));
        int done = 0;
        while (done < 430) {
            second.send(answer(done++));
            network.run(100);
        }
        elect(1);
        network.run(1000);
        BitSet settled = new BitSet();
        settled.set(0, done);
        say(client, new Settled(RUN, 0, settled.toByteArray(), new byte[0]), job(RUN, 0, 4000, true));

        while (done < 530) {
            second.send(answer(done++));
            network.run(85);
            assertThat(query(Status.Run[].class, "runs")[0].callsPerSecond()).isBetween(9.0, 11.0);
        }
    }

    @Test
    void aRunsTimeCountsTheTimeWithoutALeaderByItsClientsClock() throws IOException {
        client(1, RUN);
        pass(1);
        elect(-1);
        pass(60);
        elect(1);
        pass(1);

        say(client(1, RUN), new Age(RUN, 62_000_000_000L));

        assertThat(query(Status.Run[].class, "runs")[0].seconds()).isBetween(62.0, 63.0);
    }

    @Test
    void runsKeepTheOrderOfTheirEnding() throws IOException {
        List<Probe> clients =
                LongStream.range(0, 4).mapToObj(run -> client(1, run + 1)).toList();
        for (int run : new int[] {3, 1, 4}) {
            say(clients.get(run - 1), goodbye(run));
        }
        ask("cancel", "2");

        for (int leader = 0; leader < 2; leader++) {
            assertThat(query(Status.Run[].class, "runs"))
                    .extracting(run -> Integer.parseInt(run.id()))
                    .containsExactly(3, 1, 4, 2);
            elect(leader);
            pass(7);
        }
    }

    @Test
    void aNewLeaderCallsNoCoordinatorDownBeforeItHasHeardAMajority() {
        elect(-1);
        network.run(100);
        network.cut = hello -> hello.role() == Hello.Role.COORDINATOR;
        elect(1);
        Probe client = client(1);
        client.send(new Query(1, "status", List.of()));
        network.run(1000);

        network.cut = _ -> false;
        network.run(500);

        assertThat(client.take(Reply.class).getFirst().text()).doesNotContain("\"up\":false");
    }

    private void pass(int seconds) {
        for (int step = 0; step < 2 * seconds; step++) {
            first.send(report(1));
            second.send(report(2));
            network.run(500);
        }
    }

    private void drain(Probe worker, long number) {
        worker.send(report(number).withoutSlots(), new Leaving());
        worker.link.close();
        network.run(15);
    }

    private List<Status.LostWorker> lost() throws IOException {
        return query(Status.class, "status").lostWorkers();
    }

    private static Report report(long number, Usage... usage) {
        return new Report("w" + number, 1000 * number, 1, 0, 0, 0, Vitals.NONE, List.of(usage));
    }

    private static Usage usage(String function, long executions, long cpuNanos) {
        return new Usage(RUN, function, executions, executions, cpuNanos, 0);
    }

    private static Answer answer(int index) {
        return new Answer(RUN, new Ticket(0, index), new byte[1]);
    }
}
