package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.hub.Hub;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.NodeMessage.Move;
import dev.knotwork.protocol.NodeMessage.NoLeader;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.Usage;
import dev.knotwork.protocol.NodeMessage.Vitals;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.RunMessage.Accepted;
import dev.knotwork.protocol.RunMessage.Allowance;
import dev.knotwork.protocol.RunMessage.Cancel;
import dev.knotwork.protocol.RunMessage.Open;
import dev.knotwork.protocol.RunMessage.Opened;
import dev.knotwork.protocol.RunMessage.Printed;
import dev.knotwork.protocol.RunMessage.Refused;
import dev.knotwork.protocol.RunMessage.Resync;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.RunMessage.Unavailable;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Abstain;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Break;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.Edge;
import dev.knotwork.protocol.WorkMessage.Follow;
import dev.knotwork.protocol.WorkMessage.Followed;
import dev.knotwork.protocol.WorkMessage.Runs;
import dev.knotwork.protocol.WorkMessage.Stalled;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunScenarioTest extends Scenario {
    private Probe client;
    private Probe first;
    private Probe second;

    @BeforeEach
    void openTheRun() {
        startHubs(2);
        first = worker(0);
        second = worker(1);
        client = client(0, RUN);
    }

    @Test
    void aJobIsNeitherAcceptedNorDealtBeforeItIsDurable() {
        controlLog.delay = 300 * MILLI;
        want(first, 5, 0);
        say(client, job(RUN, 0, 2, false), job(RUN, 0, 2, true));
        assertThat(client.take(Accepted.class)).isEmpty();
        assertThat(first.takeTasks()).isEmpty();
        network.run(300);
        assertThat(client.take(Accepted.class)).containsExactly(new Accepted(RUN, 0));
        assertThat(first.takeTasks()).hasSize(2);
    }

    @Test
    void aSingleCallThatOpensNoDoorIsDealtOnceWhileItIsLogged() {
        controlLog.delay = 300 * MILLI;
        want(first, 5, 0);
        say(client, new Submit(RUN, 0, job(RUN, 0, 1, false).tasks(), false, List.of(), true));
        assertThat(first.takeTasks()).hasSize(1);
        assertThat(client.take(Accepted.class)).isEmpty();

        network.run(700);
        assertThat(client.take(Accepted.class)).containsExactly(new Accepted(RUN, 0));
        assertThat(first.takeTasks()).isEmpty();
        say(first, answer(0, 0));
        assertThat(client.take(Answer.class)).hasSize(1);
    }

    @Test
    void aSingleCallThatMayOpenADoorWaitsForTheLog() {
        controlLog.delay = 300 * MILLI;
        want(first, 5, 0);
        say(client, job(RUN, 0, 1, false));
        assertThat(first.takeTasks()).isEmpty();
    }

    @Test
    void anAnswerMayComeBeforeTheAcceptanceIsDurable() {
        controlLog.delay = 300 * MILLI;
        want(first, 5, 0);
        say(client, new Submit(RUN, 0, job(RUN, 0, 1, false).tasks(), false, List.of(), true));
        first.takeTasks();
        say(first, answer(0, 0));
        assertThat(client.take(Answer.class)).hasSize(1);

        network.run(1500);
        assertThat(first.takeTasks()).isEmpty();
    }

    @Test
    void callsAreDealtInContiguousRunsAndNoMoreThanWanted() {
        want(first, 3, 0);
        want(second, 3, 0);
        say(client, job(RUN, 0, 10, false));
        assertThat(indexes(first)).containsExactly(0, 1, 2);
        assertThat(indexes(second)).containsExactly(5, 6, 7);
        // This Demand crossed the three tasks on the wire. The hub goes on with its own stretch.
        want(first, 4, 0);
        assertThat(indexes(first)).containsExactly(3);
    }

    @Test
    void aHubThatTheClientHasLeftDoesNotTakeItsAnswersAway() {
        want(first, 1, 0);
        say(client, job(RUN, 0, 1, false));
        client(1, RUN).link.close();
        network.run(15);
        say(first, answer(0, 0));
        assertThat(client.take(Answer.class)).hasSize(1);
    }

    @Test
    void aLateOpenOnTheClientsOldLinkDoesNotTakeItsAnswersAway() {
        Probe again = client(0, RUN);
        want(first, 1, 0);
        say(again, job(RUN, 0, 1, false));
        say(client, new Open(RUN, "model", "ann"));
        client.link.close();
        network.run(15);
        say(first, answer(0, 0));
        assertThat(again.take(Answer.class)).hasSize(1);
    }

    @Test
    void aDemandFromAnEarlierCountDoesNotStarveItsSender() {
        // As when it was on its way while the run was opened anew, or the same coordinator began a new term.
        want(first, 0, 15);
        want(first, 2, 0);
        say(client, job(RUN, 0, 2, false));
        assertThat(first.takeTasks()).hasSize(2);
    }

    @Test
    void aLoneCallGoesWhereTheLastOneWent() {
        want(first, 1, 0);
        want(second, 1, 0);
        say(client, job(RUN, 0, 1, false));
        Probe warm = first.takeTasks().isEmpty() ? second : first;
        warm.takeTasks();
        want(warm, 1, 1);
        say(client, job(RUN, 1, 1, false));
        assertThat(warm.takeTasks()).hasSize(1);
    }

    @Test
    void aLostWorkersUnansweredCallsAreDealtAgainAtOnce() {
        want(first, 3, 0);
        say(client, job(RUN, 0, 3, false));
        say(first, answer(0, 1));
        want(second, 5, 0);
        first.link.close();
        network.run(10);
        assertThat(indexes(second)).containsExactly(0, 2);
    }

    @Test
    void aLostHubsCallsAreDealtAgainAtOnce() {
        want(second, 3, 0);
        say(client, job(RUN, 0, 3, false));
        want(first, 5, 0);
        hubs.get(1).kill();
        network.run(10);
        assertThat(indexes(first)).containsExactly(0, 1, 2);
    }

    @Test
    void aNewLeaderFinishesTheJobsOfAClientThatIsGone() throws IOException {
        want(first, 1, 0);
        say(client, job(RUN, 0, 1, false), job(RUN, 1, 2, false));
        say(first, answer(0, 0));
        client.link.close();
        network.run(20_000);
        elect(1);
        want(second, 5, 0);
        network.run(600);
        assertThat(second.takeTasks()).extracting(Task::ticket).containsExactly(new Ticket(1, 0), new Ticket(1, 1));
        assertThat(query(Status.class, "status").runs().getFirst().state()).isEqualTo(Status.State.DETACHED);
        say(second, answer(1, 0), answer(1, 1));
        assertThat(query(RunSummary.class, "run", "abc").run())
                .extracting(Status.Run::name, Status.Run::state, Status.Run::accepted, Status.Run::finished)
                .containsExactly("model", Status.State.ABANDONED, 3L, 3L);
        network.run(6000);
        assertThat(second.take(Runs.class).getLast().runs()).isEmpty();
    }

    @Test
    void aNewLeaderDoesNotGiveAWorkerWhatItIsRunning() {
        want(first, 5, 0);
        say(client, job(RUN, 0, 2, false));
        first.takeTasks();
        elect(1);
        network.run(600);
        assertThat(client.take(Resync.class)).hasSize(1);
        assertThat(first.takeTasks()).isEmpty();
        assertThat(first.take(Runs.class).getLast().runs()).hasSize(1);
        say(first, answer(0, 0), answer(0, 1));
        assertThat(client.take(Answer.class)).hasSize(2);
    }

    @Test
    void aRepeatedJobIsAnsweredAgainAndCountedOnce() throws IOException {
        controlLog.failures = 1;
        want(first, 9, 0);
        say(client, job(RUN, 0, 1, false), job(RUN, 1, 2, false));
        network.run(200);
        first.takeTasks();
        say(first, answer(0, 0), answer(1, 1));
        Probe back = client(1, RUN);
        client.link.close();
        say(back, job(RUN, 0, 1, true), job(RUN, 1, 2, true));
        assertThat(first.takeTasks()).extracting(Task::ticket).containsOnly(new Ticket(0, 0), new Ticket(1, 1));
        say(first, answer(0, 0), answer(1, 0), answer(1, 1));
        assertThat(back.take(Answer.class)).hasSize(3);
        assertThat(query(Status.Run[].class, "runs")[0])
                .extracting(Status.Run::accepted, Status.Run::finished)
                .containsExactly(3L, 3L);
    }

    @Test
    void aNewLeaderKnowsHowLongAFinishedRunTook() throws IOException {
        want(first, 1, 0);
        say(client, job(RUN, 0, 1, false));
        network.run(2000);
        say(first, answer(0, 0));
        say(client, goodbye(RUN));
        client.link.close();
        network.run(500);
        Status.Run before = query(Status.Run[].class, "runs")[0];
        assertThat(before.seconds()).isGreaterThan(2);
        elect(1);
        network.run(600);
        assertThat(query(Status.Run[].class, "runs")).containsExactly(before);
    }

    @Test
    void aNewLeaderKnowsHowFarACancelledRunGot() throws IOException {
        want(first, 1, 0);
        say(client, job(RUN, 0, 5, false));
        say(first, answer(0, 0));
        Status.Run before = query(Status.Run.class, "cancel", "abc");
        assertThat(before.finished()).isOne();
        say(client, new RunMessage.Goodbye(RUN, RunMessage.Ending.FAILED, false));
        elect(1);
        network.run(600);
        assertThat(query(Status.Run[].class, "runs")).containsExactly(before);
    }

    @Test
    void aCancelledRunStaysCancelledUnderANewLeader() throws IOException {
        say(client, job(RUN, 0, 5, false));
        assertThat(query(Status.Run.class, "cancel", "abc").state()).isEqualTo(Status.State.CANCELLED);
        assertThat(client.take(Cancel.class)).hasSize(1);
        assertThat(first.take(Runs.class).getLast().runs()).isEmpty();
        elect(1);
        network.run(600);
        client.take(RunMessage.class);
        want(first, 5, 0);
        say(client, job(RUN, 1, 5, true));
        assertThat(client.take(RunMessage.class)).containsExactly(new Cancel(RUN));
        assertThat(first.takeTasks()).isEmpty();
    }

    @Test
    void aFloodIsRefusedWhileASmallRunAndARepeatGetIn() {
        for (int job = 0; job < 100; job++) {
            client.send(job(RUN, job, 100, false));
        }
        network.run(20);
        assertThat(client.take(Accepted.class)).hasSize(6);
        assertThat(client.take(Refused.class)).hasSize(94);
        say(client, job(RUN, 100, 100, true));
        assertThat(client.take(Accepted.class)).hasSize(1);
        for (long run = 1; run < 20; run++) {
            say(client(1, run), job(run, 0, Submit.MAX_TASKS, false));
        }
        Probe large = client(1, 20);
        Probe small = client(1, 21);
        say(large, job(20, 0, 1000, false));
        say(small, job(21, 0, 3, false));
        assertThat(large.take(RunMessage.class)).hasExactlyElementsOfTypes(Opened.class, Refused.class);
        assertThat(small.take(RunMessage.class))
                .hasExactlyElementsOfTypes(Opened.class, Allowance.class, Accepted.class);
    }

    @Test
    void callsThatWorkersHaveTakenDoNotCountAsWaiting() {
        want(first, 4096, 0);
        say(client, job(RUN, 0, 4096, false));
        assertThat(first.takeTasks()).hasSize(4096);
        client.take(Allowance.class);
        say(client, job(RUN, 1, 100, false));
        assertThat(client.take(Allowance.class).getLast().calls() / 2).isGreaterThan(4096 + 100);
    }

    @Test
    void aClientThatWaitsHearsThatWorkersHaveTakenItsCalls() {
        say(client, job(RUN, 0, 4096, false));
        assertThat(client.take(Allowance.class).getLast().calls() / 2).isLessThan(4096);
        want(first, 4096, 0);
        network.run(100);
        assertThat(client.take(Allowance.class))
                .singleElement()
                .satisfies(
                        allowance -> assertThat(allowance.calls() / 2 * 7 / 8).isGreaterThan(4096));
    }

    @Test
    void theLimitGrowsWithTheRateAtWhichCallsFinish() {
        want(first, 4096, 0);
        say(client, job(RUN, 0, 4096, false));
        first.takeTasks().forEach(task -> first.send(new Answer(RUN, task.ticket(), new byte[1])));
        network.run(5);
        client.take(Accepted.class);
        for (int job = 1; job < 10; job++) {
            client.send(job(RUN, job, 4096, false));
        }
        network.run(20);
        assertThat(client.take(Accepted.class)).hasSize(6);
    }

    @Test
    void lowDiskRefusesNewJobsAndFinishesOldOnes() {
        say(client, job(RUN, 0, 1, false));
        freeDisk = 1L << 30;
        network.run(1100);
        say(client, job(RUN, 1, 1, false));
        assertThat(client.take(Refused.class).getFirst().reason()).contains("1024 MB of disk");
        want(first, 1, 0);
        say(first, answer(0, 0));
        assertThat(client.take(Answer.class)).hasSize(1);
    }

    @Test
    void withNoLeaderClientsAreToldAndThenResume() {
        elect(-1);
        network.run(3500);
        // By now the hub has sent the client on, and any other that it finds is in the same state.
        client = client(0, RUN);
        say(client, new Query(1, "status", List.of()));
        network.run(2000);
        assertThat(client.take(RunMessage.class)).hasExactlyElementsOfTypes(Unavailable.class);
        assertThat(client.take(NoLeader.class)).extracting(NoLeader::query).containsExactly(1L);
        elect(1);
        network.run(10);
        say(client, job(RUN, 0, 1, false));
        assertThat(client.take(RunMessage.class))
                .hasExactlyElementsOfTypes(Resync.class, Opened.class, Allowance.class, Accepted.class);
    }

    @Test
    void aStrandedHubSendsEveryoneElsewhere() {
        elect(-1);
        network.run(4000);
        assertThat(first.take(Move.class)).hasSize(1);
        assertThat(client.take(Move.class)).hasSize(1);
    }

    @Test
    void aWaitThatGoesOnIsListedBeforeAnOlderOneThatHasEnded() throws IOException {
        Stalled lasting = new Stalled(List.of(new Edge(RUN, 0, key(3), "parent", key(4), "lasting")));
        say(first, new Stalled(List.of(new Edge(RUN, 0, key(1), "parent", key(2), "ended"))));
        network.run(500);
        say(first, lasting);
        network.run(4000);
        say(first, lasting);
        network.run(100);
        assertThat(query(Status.class, "status").stalled())
                .extracting(Status.Stall::child)
                .containsExactly("lasting", "ended");
    }

    @Test
    void aCrowdOfLikeWaitsLeavesRoomForTheirCause() throws IOException {
        List<Edge> crowd = IntStream.range(10, 60)
                .mapToObj(i -> new Edge(RUN, 0, key(0), "value", key(i), "price"))
                .toList();
        say(first, new Stalled(crowd), new Stalled(List.of(new Edge(RUN, 0, key(10), "price", key(1), "curve"))));
        network.run(1000);
        assertThat(query(Status.class, "status").stalled())
                .extracting(Status.Stall::child)
                .containsExactly("price", "price", "curve");
    }

    @Test
    void aLongCycleAcrossHubsIsBrokenOnceAndAChainIsNot() throws IOException {
        List<Edge> chain = IntStream.range(0, 20_000)
                .mapToObj(i -> new Edge(RUN, 0, key(i), "f" + i, key(i + 1), "f" + (i + 1)))
                .toList();
        say(first, new Stalled(chain), new Stalled(List.of(new Edge(RUN, 0, key(0), "f0", key(9), "f9"))));
        network.run(1000);
        assertThat(first.take(Break.class)).isEmpty();
        assertThat(query(Status.class, "status").stalled()).hasSize(20);
        say(second, new Stalled(List.of(new Edge(RUN, 0, key(20_000), "f20000", key(10), "f10"))));
        network.run(1000);
        assertThat(first.take(Break.class)).isEmpty();
        assertThat(second.take(Break.class)).singleElement().satisfies(order -> {
            assertThat(order.child()).isEqualTo(key(10));
            assertThat(order.message()).contains("f10 -> f11 -> f12", "f17 -> (19983 more) -> f10.");
        });
    }

    @Test
    void aCycleIsFollowedFromOneWaitHoweverLongThatTakes() {
        int length = 300;
        say(first, new Stalled(List.of(new Edge(RUN, 0, key(0), "f", key(1), "f"))));
        for (int i = 1; i < length; i++) {
            network.run(200);
            assertThat(second.take(Follow.class)).flatMap(Follow::calls).containsExactly(key(i));
            say(second, new Followed(List.of(new Edge(RUN, 0, key(i), "f", key((i + 1) % length), "f"))));
        }
        network.run(1000);
        assertThat(second.take(Break.class)).hasSize(1);
    }

    @Test
    void aCycleOnOneHubPausesItsRunsStealingOnAll() {
        say(second, new Stalled(List.of(new Edge(RUN, 0, key(0), "f", key(1), "f"))));
        network.run(1000);
        assertThat(first.take(Abstain.class)).isEmpty();
        say(second, new Stalled(List.of(new Edge(RUN, 0, key(1), "f", key(0), "f"))));
        network.run(1000);
        assertThat(first.take(Abstain.class)).containsExactly(new Abstain(RUN));
    }

    @Test
    void totalsSurviveAMoveAndAddUpOverRestarts() throws IOException {
        say(first, report(1, 5), new Printed(RUN, "hello"));
        say(second, report(1, 7));
        say(first, report(1, 6));
        say(first, report(2, 3));
        RunSummary summary = query(RunSummary.class, "run", "abc");
        assertThat(summary.executions()).isEqualTo(10);
        assertThat(summary.workers()).extracting(RunSummary.Totals::name).containsExactly("w");
        assertThat(query(String.class, "logs", "abc")).isEqualTo("hello");
        first.link.close();
        Status status = query(Status.class, "status");
        assertThat(status.workers()).extracting(Status.Worker::hub).containsExactly("h1");
        assertThat(status.coordinators()).allMatch(Status.Coordinator::up).hasSize(2);
    }

    @Test
    void aWorkerThatReachesANewHubBeforeTheRunsDoIsStillServed() {
        say(client, job(RUN, 0, 1, false));
        elect(-1);
        network.listen(hub(2), Hello.HUB, loop -> new Hub(loop, new HubConfig("h2", hub(2), COORDINATORS, true)));
        Probe early = worker(2);
        want(early, 1, 0);
        elect(1);
        network.run(600);
        assertThat(early.takeTasks()).hasSize(1);
    }

    @Test
    void aWorkersTrialProcessCountsInTotalsAlone() throws IOException {
        List<Probe> trials = List.of(worker(0), worker(0), worker(0));
        Usage usage = new Usage(RUN, "f", 1, 1, 0, 0);
        for (int i = 0; i < trials.size(); i++) {
            trials.get(i).send(new Report("trial", i, 0, 0, 1, 0, Vitals.NONE, List.of(usage)));
        }
        network.run(2000);
        assertThat(trials).allMatch(trial -> trial.take(Move.class).isEmpty());
        assertThat(query(RunSummary.class, "run", "abc").executions()).isEqualTo(3);
        Status status = query(Status.class, "status");
        assertThat(status.workers()).isEmpty();
        assertThat(status.hubs()).extracting(Status.Hub::workers).containsExactly(1, 1);
    }

    @Test
    void aLaterReportCountsEvenIfItHasFewerRequests() throws IOException {
        Probe worker = worker(0);
        for (Usage usage : List.of(new Usage(RUN, "f", 2, 2, 5, 0), new Usage(RUN, "f", 0, 9, 20, 0))) {
            worker.send(new Report("w", 1, 1, 0, usage.executions(), 0, Vitals.NONE, List.of(usage)));
            network.run(2000);
        }
        assertThat(query(RunSummary.class, "run", "abc").functions())
                .containsExactly(new RunSummary.Totals("f", 0, 9, 20, 0));
    }

    @Test
    void aBadQuerySaysWhatToAsk() {
        assertThat(ask("dance").text()).contains("status, runs");
        assertThat(ask("run", "xyz").text()).contains("hex");
        assertThat(ask("run", "123")).extracting(Reply::ok).isEqualTo(false);
    }

    private void want(Probe worker, int count, long received) {
        say(worker, new Demand(RUN, count, 0, true, received));
    }

    private static Answer answer(long job, int index) {
        return new Answer(RUN, new Ticket(job, index), new byte[1]);
    }

    private static Report report(long incarnation, long executions) {
        Usage usage = new Usage(RUN, "f", executions, executions, 0, 0);
        return new Report("w", incarnation, 1, 0, executions, 0, Vitals.NONE, List.of(usage));
    }

    private static List<Integer> indexes(Probe worker) {
        return worker.takeTasks().stream().map(task -> task.ticket().index()).toList();
    }
}
