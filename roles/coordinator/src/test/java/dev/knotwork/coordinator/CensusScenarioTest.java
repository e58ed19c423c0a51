package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.knotwork.coordinator.control.CensusResult;
import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.shard.Shard;
import dev.knotwork.protocol.Chunks;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Wait;
import dev.knotwork.protocol.KeyMessage.Watch;
import dev.knotwork.protocol.NodeMessage.Census;
import dev.knotwork.protocol.NodeMessage.Counted;
import dev.knotwork.protocol.NodeMessage.Epoch;
import dev.knotwork.protocol.NodeMessage.Outdated;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Repeated;
import dev.knotwork.protocol.NodeMessage.Retired;
import dev.knotwork.protocol.RunMessage.Open;
import dev.knotwork.protocol.RunMessage.Opened;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.SubmittedRun;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.UserMessage;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.Runs;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.ShardOrder;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Envelope;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What hubs and leaders do so that no name of freed content survives a forgetting. */
class CensusScenarioTest extends Scenario implements Forget.Leader {
    private static final long TICKET = 7;
    private static final byte[] BYTES = {1, 2, 3};
    private static final Key CHUNK = Key.ofContent(BYTES);

    @BeforeEach
    void outlastTheElection() {
        startHubs(2);
        network.run(5_000);
    }

    @Test
    void retiredContentCanBeReadButMustBeWrittenAgain() throws IOException {
        say(worker(0), new Commit(CHUNK, BYTES), new Commit(KEY, BYTES));
        give(new ShardOrder.Retire(TICKET, 1));
        Probe worker = worker(1);

        say(worker, new Watch(Chunks.receiptOf(CHUNK)), new Watch(KEY), new Watch(CHUNK));

        assertThat(worker.take(Wait.class)).extracting(Wait::key).contains(Chunks.receiptOf(CHUNK), KEY);
        assertThat(worker.take(Saved.class)).extracting(Saved::key).containsExactly(CHUNK);
    }

    @Test
    void aChunkHasAReceiptOnceItIsSaved() {
        Probe worker = worker(0);
        say(worker, new Commit(CHUNK, BYTES));

        say(worker, new Watch(Chunks.receiptOf(CHUNK)));

        assertThat(worker.take(Saved.class))
                .extracting(saved -> saved.value().length)
                .containsExactly(3, 0);
    }

    @Test
    void aCensusHearsClientsWorkersJobsAndUnsavedValuesAndClosesNoLink() throws IOException {
        Probe client = client(0, RUN);
        Probe worker = worker(1);
        client.holds = List.of(key(10));
        worker.holds = List.of(key(11));
        say(client, job(RUN, 0, 1, false));
        give(new ShardOrder.Retire(TICKET, 1));
        shardLog.delay *= 1_000;
        say(worker, new Commit(key(12), Envelope.spilled(key(13))));
        AtomicInteger repeats = count(Repeated.class::isInstance);

        assertThat(census(0, TICKET).names()).containsExactlyInAnyOrder(key(10), key(11), KEY, key(13));
        give(new ShardOrder.Fence(TICKET));
        network.run(3_000);

        assertThat(client.closed || worker.closed).isFalse();
        assertThat(repeats).hasValue(0);
        assertThat(worker.take(Saved.class)).hasSize(1);
    }

    @Test
    void theLastRoundWaitsForTheSlowestAndHearsWhatHasMovedMeanwhile() throws IOException {
        Probe slow = worker(0);
        Probe quick = worker(1);
        slow.holds = null;
        give(new ShardOrder.Retire(TICKET, 1));
        CompletableFuture<CensusResult> result = begin(0, TICKET);
        network.run(1_000);
        assertThat(quick.take(Census.class)).containsExactly(new Census(TICKET, Census.FIRST));

        quick.holds = List.of(CHUNK);
        slow.holds = List.of();
        say(slow, new Counted(TICKET, Census.FIRST, true));
        network.run(100);

        assertThat(result.getNow(null).names()).containsExactly(CHUNK);
    }

    @Test
    void anAnswerInTheSameFrameAsItsWorkersCountIsCounted() throws IOException {
        Probe worker = workerWithCalls(1);
        worker.holds = null;
        give(new ShardOrder.Retire(TICKET, 1));
        CompletableFuture<CensusResult> result = begin(0, TICKET);
        network.run(100);

        worker.holds = List.of();
        say(
                worker,
                new Answer(RUN, new Ticket(0, 0), Envelope.spilled(CHUNK)),
                new Counted(TICKET, Census.FIRST, true));
        network.run(100);

        assertThat(result.getNow(null).names()).contains(CHUNK);
    }

    @Test
    void anAnswerThatWaitsForASlowClientIsCounted() throws IOException {
        int unread = 70;
        Probe worker = workerWithCalls(unread + 1);
        for (int i = 0; i < unread; i++) {
            say(worker, new Answer(RUN, new Ticket(0, i), new byte[250_000]));
        }
        say(worker, new Answer(RUN, new Ticket(0, unread), Envelope.spilled(CHUNK)));
        give(new ShardOrder.Retire(TICKET, 1));

        assertThat(census(0, TICKET).names()).contains(CHUNK);
    }

    @Test
    void noCensusSucceedsWhileAClientWithNoCallsIsStillAwaited() throws IOException {
        Probe client = client(0, RUN);
        network.run(3_000);
        give(new ShardOrder.Retire(TICKET, 1));
        hubs.getFirst().kill();
        client.link.close();
        network.run(12_000);
        assertThat(census(0, TICKET).obstacle()).contains("abc has lost its client");

        network.run(10_000);
        assertThat(census(0, TICKET).obstacle()).isNull();
    }

    @Test
    void noCensusSucceedsWhileAClientThatWasCutOffMayComeBack() throws IOException {
        give(new ShardOrder.Retire(TICKET, 1));
        Probe leaving = client(0, RUN + 1);
        say(leaving, goodbye(RUN + 1));
        client(0, RUN).link.close();
        network.run(4_000);
        assertThat(census(0, TICKET).obstacle()).contains("abc has lost its client");

        network.run(2_000);
        say(client(0, RUN + 2), goodbye(RUN + 2));
        assertThat(census(0, TICKET).obstacle()).isNull();
    }

    @Test
    void noCensusSucceedsWhileAJobOutlivesItsClientAndItsLeader() throws IOException {
        Probe client = client(0, RUN);
        say(client, job(RUN, 0, 1, false));
        client.link.close();
        give(new ShardOrder.Retire(TICKET, 1));
        elect(1);
        network.run(20_000);

        assertThat(census(1, TICKET).obstacle()).contains("has lost its client");
    }

    @Test
    void aNewLeaderCountsAJobWhoseClientSaidGoodbye() throws IOException {
        say(client(0, RUN), job(RUN, 0, 1, false), goodbye(RUN));
        give(new ShardOrder.Retire(TICKET, 1));
        elect(1);
        network.run(20_000);

        assertThat(census(1, TICKET))
                .satisfiesAnyOf(
                        result -> assertThat(result.obstacle()).isNotNull(),
                        result -> assertThat(result.names()).contains(KEY));
    }

    @Test
    void aNewLeaderWaitsForClientsThatItHasNotHeardOf() throws IOException {
        give(new ShardOrder.Retire(TICKET, 1));
        elect(1);
        network.run(2_000);

        assertThat(census(1, TICKET).obstacle()).contains("has just changed");
    }

    @Test
    void aWorkerThatLeavesInTheMiddleFailsTheCensusAndIsLetBackIn() throws IOException {
        Probe worker = worker(0);
        worker.holds = null;
        give(new ShardOrder.Retire(TICKET, 1));
        CompletableFuture<CensusResult> result = begin(0, TICKET);

        worker.link.close();
        network.run(100);
        Probe back = worker(1);
        say(back, new Epoch(0));

        assertThat(result.getNow(null).obstacle()).isNotNull();
        assertThat(back.closed).isFalse();
    }

    @Test
    void whoeverComesTooLateForTheLastRoundIsKeptOutUntilTheCensusIsDecided() throws IOException {
        give(new ShardOrder.Retire(TICKET, 1));
        controlLog.delay *= 100;
        CompletableFuture<CensusResult> result = begin(0, TICKET);
        network.run(250);

        Probe late = worker(0);
        say(late, new Epoch(0), new Commit(KEY, BYTES));
        Probe fresh = client(0, RUN);
        assertThat(result).isNotDone();
        network.run(1_000);

        assertThat(late.closed).isTrue();
        assertThat(late.take(Outdated.class)).isEmpty();
        assertThat(store().get(KEY)).isNull();
        assertThat(fresh.take(Epoch.class)).containsOnly(new Epoch(TICKET));
        assertThat(fresh.take(Opened.class)).hasSize(1);
    }

    @Test
    void cachesOutlastAChangeOfLeaderUnlessTheLastHadNoTimeToSayThatItHadRetired() throws IOException {
        Probe worker = worker(1);
        say(worker(0), new Commit(KEY, BYTES));
        say(worker, new Watch(KEY));
        elect(1);
        network.run(1100);
        assertThat(worker.take(Retired.class)).isEmpty();

        give(new ShardOrder.Retire(TICKET, 1));
        elect(0);
        network.run(1100);
        assertThat(worker.take(Retired.class)).isNotEmpty();
        worker.take(Saved.class);
        say(worker, new Watch(KEY));
        assertThat(worker.take(Saved.class)).isEmpty();
    }

    @Test
    void aHubEmptiesItsCacheAndTurnsAwayThoseWhoMissedTheCensus() throws IOException {
        say(worker(0), new Commit(CHUNK, BYTES));
        endEpoch();

        Probe back = client(0);
        say(back, new Epoch(0), new Open(RUN, "model", "ann"));
        say(worker(0), new Commit(CHUNK, BYTES));

        assertThat(back.take(Outdated.class)).hasSize(1);
        assertThat(query(Status.Run[].class, "runs")).isEmpty();
        assertThat(store().get(CHUNK)).isEqualTo(BYTES);
    }

    @Test
    void aHubThatMissedTheEpochSavesNothingThenOrLater() throws IOException {
        Probe client = client(0, RUN);
        Probe worker = worker(0);
        network.cut = hello -> hello.name().equals("h0") && hello.service() == Hello.CONTROL;
        network.tap = (link, _) -> {
            if (network.cut.test(link.hello())) {
                link.close();
            }
        };
        network.run(16_000);
        endEpoch();
        assertThat(client.take(Outdated.class)).isEmpty();

        Probe stray = worker(0);
        say(stray, new Epoch(0), new Commit(KEY, BYTES));
        assertThat(stray.take(Outdated.class)).isEmpty();
        network.cut = _ -> false;
        network.run(1_000);

        assertThat(worker.closed).isTrue();
        assertThat(store().get(KEY)).isNull();
        assertThat(worker(0).take(Runs.class)).containsExactly(new Runs(List.of()));
    }

    /** It takes the old leader for alive meanwhile, or it would have turned the client away. */
    @Test
    void aHubThatMissedTheEpochRepeatsNoSubmission() throws IOException {
        Probe client = client(0);
        controls.getFirst().freeze();
        controls.getFirst().unmute();
        say(client, new Query(1, SubmittedRun.SUBMIT, List.of()));
        network.tap = (link, _) -> {
            if (link.hello().name().equals("h0") && network.nodeOf(link) == controls.get(1)) {
                link.close();
            }
        };
        elect(1);
        network.run(100);
        network.cut = hello -> hello.name().equals("h0") && hello.service() == Hello.CONTROL;
        network.run(16_000);
        give(new ShardOrder.Retire(TICKET, 1));
        assertThat(census(1, TICKET).obstacle()).isNull();

        assertThat(client.closed).isFalse();
        network.cut = _ -> false;
        network.tap = (_, _) -> {};
        AtomicInteger repeated = count(message -> message instanceof UserMessage.Asked);
        network.run(3_000);

        assertThat(client.closed).isTrue();
        assertThat(repeated).hasValue(0);
    }

    @Test
    void aShardThatHasNotRetiredAnythingFailsTheCensusAndIsTakenForDeposed() {
        assertThat(census(0, TICKET).obstacle()).isNotNull();
        elect(1);
        network.run(2_000);

        Probe worker = worker(0);
        say(worker, new Commit(KEY, BYTES));

        assertThat(worker.take(Saved.class)).isEmpty();
    }

    @Test
    void statusSaysHowLongTheDisksWillLastAtThePresentRate() throws IOException {
        assertThat(query(Status.class, "status").diskForecast()).isNull();
        for (int second = 0; second < 700; second++) {
            freeDisk -= 10_000_000;
            network.run(1_000);
        }

        Status.DiskForecast forecast = query(Status.class, "status").diskForecast();

        assertThat(forecast.bytesPerSecond()).isBetween(9_900_000L, 10_100_000L);
        assertThat(forecast.secondsLeft()).isCloseTo((freeDisk - (4L << 30)) / 10_000_000, withinPercentage(2));
    }

    @Test
    void theEpochOutlastsItsLeaders() throws IOException {
        endEpoch();
        elect(1);
        network.run(2_000);

        Probe worker = worker(1);
        say(worker, new Epoch(TICKET), new Commit(KEY, BYTES));

        assertThat(worker.take(Saved.class)).hasSize(1);
    }

    private Probe workerWithCalls(int calls) {
        say(client(0, RUN), job(RUN, 0, calls, false));
        Probe worker = worker(1);
        say(worker, new Demand(RUN, calls, 0, true, 0));
        return worker;
    }

    private void endEpoch() throws IOException {
        give(new ShardOrder.Retire(TICKET, 1));
        assertThat(census(0, TICKET).obstacle()).isNull();
        give(new ShardOrder.Fence(TICKET));
        network.run(1_000);
    }

    private CensusResult census(int coordinator, long number) {
        CompletableFuture<CensusResult> result = begin(coordinator, number);
        network.run(100);
        return result.getNow(null);
    }

    private CompletableFuture<CensusResult> begin(int coordinator, long number) {
        AtomicReference<CompletableFuture<CensusResult>> result = new AtomicReference<>();
        Network.Node node = controls.get(coordinator);
        node.execute(
                () -> result.set(((Control) node.endpoint).takeCensus(number).orElseThrow()));
        network.run(15);
        return result.get();
    }

    private void give(ShardOrder<?> order) throws IOException {
        store().forget(this, InstantSource.system(), 1 << 20).carryOut(order);
    }

    @Override
    public void append(byte[] entry) {
        shardLog.apply(entry);
    }

    @Override
    public void shutOutOldHubs() {
        shards.getFirst().execute(((Shard) shards.getFirst().endpoint)::shutOutOldHubs);
        network.run(1);
    }
}
