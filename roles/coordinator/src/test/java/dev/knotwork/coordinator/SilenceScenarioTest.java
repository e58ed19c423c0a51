package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.NodeMessage.Move;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Dealt;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.Running;
import dev.knotwork.protocol.WorkMessage.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes that have stopped being heard, in the seconds before their links close. */
class SilenceScenarioTest extends Scenario {
    private static final int UNTIL_LATE = 1000;
    private static final int UNTIL_QUIET = 1700;

    private Probe client;
    private Probe first;
    private Probe neighbour;
    private Probe stranger;

    @BeforeEach
    void openTheRun() {
        startHubs(2);
        first = worker(0);
        stranger = worker(1);
        neighbour = worker(0);
        client = client(1, RUN);
        network.run(500);
    }

    @Test
    void aLostHoldersKeyPassesOverClaimantsThatWereCutOffWithIt() {
        List.of(first, neighbour, stranger).forEach(worker -> say(worker, new Claim(KEY)));
        List.of(first, neighbour).forEach(worker -> network.nodeOf(worker.link).mute());
        network.run(3900);
        assertThat(stranger.take(Granted.class)).as("silence is not yet death").isEmpty();
        first.link.close();
        network.run(5);
        assertThat(neighbour.take(Granted.class)).isEmpty();
        assertThat(stranger.take(Granted.class)).containsExactly(new Granted(KEY, CrashCount.ONCE));
    }

    @Test
    void aLateClaimantIsGrantedOnceItIsHeardAgain() {
        List.of(first, neighbour).forEach(worker -> say(worker, new Claim(KEY)));
        network.nodeOf(neighbour.link).mute();
        network.run(UNTIL_LATE);
        first.link.close();
        network.run(1000);
        assertThat(neighbour.take(Granted.class)).isEmpty();
        network.nodeOf(neighbour.link).unmute();
        network.run(200);
        assertThat(neighbour.take(Granted.class)).hasSize(1);
    }

    @Test
    void aShardGrantsALateHubNothingUntilItIsHeardAgain() {
        List.of(first, stranger).forEach(worker -> say(worker, new Claim(KEY)));
        hubs.get(1).mute();
        network.run(UNTIL_LATE);
        first.link.close();
        network.run(1000);
        assertThat(stranger.take(Granted.class)).isEmpty();
        hubs.get(1).unmute();
        network.run(200);
        assertThat(stranger.take(Granted.class)).hasSize(1);
    }

    @Test
    void soonAfterASilentLossAQuietWorkerLosesItsKeyAndStillGetsTheFirstValue() {
        List.of(neighbour, stranger).forEach(worker -> say(worker, new Claim(KEY)));
        loseInSilence(first);
        network.nodeOf(neighbour.link).mute();
        network.run(UNTIL_QUIET);
        assertThat(stranger.take(Granted.class)).containsExactly(new Granted(KEY, CrashCount.afterPauses(1)));
        say(stranger, new Commit(KEY, new byte[] {1}));
        say(neighbour, new Commit(KEY, new byte[] {2}));
        assertThat(neighbour.take(Saved.class)).isNotEmpty().allMatch(saved -> saved.value()[0] == 1);
    }

    @Test
    void soonAfterALossAQuietWorkersNamedCallsBeginElsewhere() {
        loseInSilence(first);
        say(neighbour, named(Task.RUNNING));
        network.nodeOf(neighbour.link).mute();
        network.run(UNTIL_QUIET + 100);

        assertThat(stranger.take(Running.class)).isNotEmpty();
    }

    @Test
    void theNextCallsOfAWorkerThatIsLostAfterItsHubMayHaveBegun() {
        say(first, named(3));
        hubs.getFirst().kill();
        network.run(4700);

        assertThat(stranger.take(Running.class))
                .flatMap(Running::tasks)
                .extracting(Task::rank)
                .containsExactly(0);
    }

    private static Running named(int rank) {
        return new Running(RUN, 7, false, List.of(new Task(KEY, "f", new byte[1], 1, null).after(Loss.NO_DEATH, rank)));
    }

    @Test
    void soonAfterALossAQuietHubLosesItsKey() {
        List.of(stranger, neighbour).forEach(worker -> say(worker, new Claim(KEY)));
        loseInSilence(first);
        hubs.get(1).mute();
        network.run(UNTIL_QUIET);
        assertThat(neighbour.take(Granted.class)).containsExactly(new Granted(KEY, CrashCount.NONE));
    }

    @Test
    void aWorkerThatIsAlreadyQuietLosesItsKeyWhenAnotherHubLosesOne() {
        List.of(stranger, neighbour).forEach(worker -> say(worker, new Claim(KEY)));
        network.nodeOf(first.link).mute();
        network.run(1000);
        network.nodeOf(stranger.link).mute();
        network.run(3000);
        assertThat(neighbour.take(Granted.class)).isEmpty();
        first.link.close();
        network.run(200);
        assertThat(neighbour.take(Granted.class)).containsExactly(new Granted(KEY, CrashCount.afterPauses(1)));
    }

    @Test
    void longAfterALossAPauseCostsNoClaim() {
        List.of(neighbour, stranger).forEach(worker -> say(worker, new Claim(KEY)));
        loseInSilence(first);
        network.run(10_000);
        network.nodeOf(neighbour.link).mute();
        network.run(3900);
        assertThat(stranger.take(Granted.class)).isEmpty();
    }

    @Test
    void aLateWorkerIsDealtNothingUntilItIsHeardAgain() {
        want(first);
        network.nodeOf(first.link).mute();
        network.run(UNTIL_LATE);
        say(client, job(RUN, 0, 1, false));
        assertThat(first.takeTasks()).isEmpty();
        network.nodeOf(first.link).unmute();
        network.run(200);
        assertThat(first.takeTasks()).hasSize(1);
    }

    @Test
    void aQuietWorkersCallGoesToAnotherHubAndIsAnsweredOnce() {
        dealToFirst();
        want(neighbour);
        network.nodeOf(first.link).mute();
        network.run(UNTIL_QUIET);
        assertThat(neighbour.takeTasks()).isEmpty();
        assertThat(stranger.takeTasks()).extracting(Task::crashes).containsExactly(CrashCount.afterPauses(1));
        List.of(first, stranger).forEach(worker -> say(worker, new Answer(RUN, new Ticket(0, 0), new byte[1])));
        assertThat(client.take(Answer.class)).hasSize(1);
    }

    @Test
    void aQuietHubsCallIsDealtAgainWithNoSuspicion() {
        dealToFirst();
        hubs.get(0).mute();
        network.run(UNTIL_QUIET);
        assertThat(stranger.takeTasks()).extracting(Task::crashes).containsExactly(CrashCount.NONE);
    }

    @Test
    void theOnlyWorkerKeepsItsCallThroughAPause() {
        List.of(neighbour, stranger).forEach(worker -> worker.link.close());
        network.run(500);
        say(first, new Demand(RUN, 2, 0, true, 0));
        say(client, job(RUN, 0, 1, false));
        network.nodeOf(first.link).mute();
        network.run(UNTIL_QUIET);
        network.nodeOf(first.link).unmute();
        network.run(500);
        assertThat(first.takeTasks()).hasSize(1);
    }

    @Test
    void hubsKeepAndDrawWorkWhileAShardsLeaderIsLostToAll() {
        dealToFirst();
        shards.getFirst().mute();
        network.run(UNTIL_QUIET + 500);
        assertThat(stranger.takeTasks()).as("the first call is not dealt again").isEmpty();
        say(client, job(RUN, 1, 1, false));
        assertThat(stranger.takeTasks()).extracting(Task::ticket).containsExactly(new Ticket(1, 0));
        shards.getFirst().unmute();
        network.run(1000);
        assertThat(stranger.takeTasks()).isEmpty();
    }

    @Test
    void aHubDrawsNoWorkWhileAShardsLeaderIsLateForItAlone() {
        want(first);
        shards.getFirst().muteTo(hubs.getFirst());
        network.run(UNTIL_LATE);
        say(client, job(RUN, 0, 1, false));
        assertThat(first.takeTasks()).isEmpty();
        shards.getFirst().unmute();
        network.run(200);
        assertThat(first.takeTasks()).hasSize(1);
    }

    @Test
    void aHubHandsItsCallsBackWhenAShardsLeaderIsQuietForItAlone() {
        dealToFirst();
        shards.getFirst().muteTo(hubs.getFirst());
        network.run(UNTIL_QUIET);
        shards.getFirst().unmute();
        network.run(200);
        assertThat(stranger.takeTasks()).extracting(Task::crashes).containsExactly(CrashCount.NONE);
    }

    @Test
    void workersOfAHubThatIsCutOffGoToTheOtherSideBeforeItsLinksClose() {
        List.of(shards, controls).forEach(nodes -> nodes.getFirst().mute());
        network.run(2800);
        assertThat(first.take(Move.class)).isEmpty();
        network.run(400);
        for (Probe worker : List.of(first, neighbour)) {
            assertThat(worker.take(Move.class)).containsExactly(new Move(COORDINATORS.getFirst()));
        }
    }

    @Test
    void aHubThatHearsAMajorityWaitsOutASlowElection() {
        shards.getFirst().muteTo(hubs.getFirst());
        network.run(4800);
        assertThat(first.take(Move.class)).isEmpty();
        network.run(400);
        assertThat(first.take(Move.class)).hasSize(1);
    }

    @Test
    void hubsKeepTheirWorkersWhileNoneHasAShardsLeader() {
        shards.getFirst().mute();
        network.run(8000);
        assertThat(List.of(first, stranger))
                .allMatch(worker -> worker.take(Move.class).isEmpty());

        shards.getFirst().unmute();
        shards.getFirst().muteTo(hubs.getFirst());
        network.run(5200);
        assertThat(first.take(Move.class)).hasSize(1);
        assertThat(stranger.take(Move.class)).isEmpty();
    }

    @Test
    void aNewControlLeaderDealsOnlyTheCallsThatNoHubHas() {
        say(first, new Demand(RUN, 100, 0, true, 0));
        say(client, job(RUN, 0, 103, false));
        assertThat(first.takeTasks()).hasSize(100);

        elect(1);
        network.run(1100);
        say(stranger, new Demand(RUN, 200, 0, true, 0));
        List<Task> dealt = Stream.of(first, stranger)
                .flatMap(worker -> worker.takeTasks().stream())
                .toList();
        assertThat(dealt).extracting(task -> task.ticket().index()).containsExactlyInAnyOrder(100, 101, 102);

        hubs.getFirst().kill();
        network.run(20);
        assertThat(stranger.takeTasks()).as("it knows whose they were").hasSizeGreaterThanOrEqualTo(100);
    }

    @Test
    void whatAHubHadInAnEarlierTermIsDealtAllTheSame() {
        say(client, job(RUN, 0, 1, false));
        Probe late = probe(COORDINATORS.getFirst(), new Hello(Hello.Role.HUB, "late", Hello.CONTROL));
        say(late, new Dealt(RUN, 0, 0, new byte[] {1}));
        want(first);

        assertThat(first.takeTasks()).hasSize(1);
    }

    @Test
    void aHubKeepsItsCallsUntilANewControlLeaderCanSayThatAllMissAShard() {
        dealToFirst();
        shards.forEach(Network.Node::mute);
        network.run(UNTIL_LATE);
        AtomicInteger handedBack =
                count(message -> message instanceof Tasks some && !some.tasks().isEmpty());
        // This one speaks and never says that it has repeated all, so the leader waits as long as it may.
        probe(COORDINATORS.get(1), new Hello(Hello.Role.HUB, "slow", Hello.CONTROL));
        elect(1);
        network.run(2000);

        assertThat(handedBack).hasValue(0);
    }

    @Test
    void inALargeClusterACallIsLostFourTimesBeforeItIsAStrongSuspect() {
        List<Probe> holders =
                IntStream.range(0, 10).mapToObj(i -> worker(i % 2)).toList();
        network.run(500);
        holders.forEach(worker -> say(worker, new Claim(KEY)));
        List<CrashCount> grants = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            for (Probe worker : holders) {
                for (Granted granted : worker.take(Granted.class)) {
                    grants.add(granted.crashes());
                    worker.link.close();
                }
            }
            network.run(200);
        }
        assertThat(grants)
                .containsExactly(
                        CrashCount.NONE, CrashCount.ONCE, CrashCount.TWICE, CrashCount.THRICE, CrashCount.OVER_LIMIT);
    }

    @Test
    void newLeadersDoNotWaitAgainForAHubThatWentSilentWithTheOldOnes() {
        want(stranger);
        network.run(1000);
        hubs.getFirst().freeze();
        network.run(UNTIL_QUIET);
        elect(1);
        network.run(20);

        say(stranger, new Claim(KEY));
        say(client, job(RUN, 0, 1, false));

        assertThat(stranger.take(Granted.class)).hasSize(1);
        assertThat(stranger.takeTasks()).hasSize(1);
    }

    @Test
    void aNewLeaderStillWaitsForAHubThatWasHeardAMomentAgo() {
        network.run(1000);
        hubs.getFirst().freeze();
        elect(1);
        network.run(20);

        say(stranger, new Claim(KEY));
        network.run(900);
        assertThat(stranger.take(Granted.class)).isEmpty();

        network.run(200);
        assertThat(stranger.take(Granted.class)).hasSize(1);
    }

    @Test
    void aShardsNewLeaderKnowsOfALossBeforeItsTerm() {
        List.of(stranger, neighbour).forEach(worker -> say(worker, new Claim(KEY)));
        loseInSilence(first);
        elect(1);
        network.run(1100);

        hubs.get(1).mute();
        network.run(UNTIL_QUIET);

        assertThat(neighbour.take(Granted.class)).hasSize(1);
    }

    @Test
    void aHubThatCannotReachTheCoordinatorsSendsItsWorkersOnAsItsLinksClose() {
        List<Network.Node> leaders = List.of(shards.getFirst(), controls.getFirst());
        network.run(1000);
        leaders.forEach(Network.Node::cutOff);
        network.run(2000);
        leaders.forEach(Network.Node::kill);
        network.run(20);

        assertThat(first.take(Move.class)).hasSize(1);
    }

    @Test
    void theFirstOfThreeWorkersToBeKilledMakesNoSuspectButTheSecondDoes() {
        List.of(first, neighbour, stranger).forEach(worker -> say(worker, new Claim(KEY)));

        first.link.close();
        network.run(5);
        assertThat(neighbour.take(Granted.class)).containsExactly(new Granted(KEY, CrashCount.ONCE));

        neighbour.link.close();
        network.run(5);
        assertThat(stranger.take(Granted.class)).containsExactly(new Granted(KEY, CrashCount.OVER_LIMIT));
    }

    @Test
    void twoOfThreeWorkersThatAreCutOffInTurnMakeNoSuspect() {
        List.of(first, neighbour, stranger).forEach(worker -> say(worker, new Claim(KEY)));

        for (Probe worker : List.of(first, neighbour)) {
            network.nodeOf(worker.link).cutOff();
            network.run(2000);
            worker.link.close();
            network.run(5);
        }

        assertThat(stranger.take(Granted.class)).containsExactly(new Granted(KEY, CrashCount.LOST));
    }

    @Test
    void aLambdaWhoseWorkersOnlyPauseIsNoSuspect() {
        dealToFirst();
        Probe holder = first;
        for (int pauses = 1; pauses <= 6; pauses++) {
            Probe next = holder == first ? stranger : first;
            want(next);
            network.nodeOf(holder.link).mute();
            network.run(UNTIL_QUIET);
            network.nodeOf(holder.link).unmute();
            network.run(500);

            assertThat(next.takeTasks()).extracting(Task::crashes).containsExactly(CrashCount.afterPauses(pauses));
            holder = next;
        }
    }

    private void loseInSilence(Probe worker) {
        network.nodeOf(worker.link).mute();
        network.run(4000);
        worker.link.close();
        network.run(5);
    }

    private void dealToFirst() {
        want(first);
        say(client, job(RUN, 0, 1, false));
        assertThat(first.takeTasks()).hasSize(1);
        want(stranger);
    }

    private void want(Probe worker) {
        say(worker, new Demand(RUN, 1, 0, true, 0));
    }
}
