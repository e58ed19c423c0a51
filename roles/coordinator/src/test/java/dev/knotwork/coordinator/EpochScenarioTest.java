package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.shard.Shard;
import dev.knotwork.protocol.Chunks;
import dev.knotwork.protocol.EpochReply;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Wait;
import dev.knotwork.protocol.KeyMessage.Watch;
import dev.knotwork.protocol.NodeMessage.Epoch;
import dev.knotwork.protocol.NodeMessage.Outdated;
import dev.knotwork.protocol.RunMessage.Close;
import dev.knotwork.protocol.RunMessage.Open;
import dev.knotwork.protocol.RunMessage.Opened;
import dev.knotwork.protocol.WorkMessage.Runs;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.ShardOrder;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What hubs and leaders do so that no name of freed content survives a forgetting. */
class EpochScenarioTest extends Scenario implements Forget.Leader {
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
    void noEpochBeginsWhileAClientIsHereOrHasOnlyJustGone() {
        Probe client = client(0, RUN);
        assertThat(client.take(Opened.class)).hasSize(1);
        assertThat(beginEpoch(0).runs()).hasSize(1);

        say(client, new Close(RUN));
        network.run(4_000);
        beginEpoch(0);
        assertThat(beginEpoch(0).epoch()).isZero();

        network.run(2_000);
        beginEpoch(0);
        assertThat(beginEpoch(0).epoch()).isEqualTo(TICKET);
    }

    @Test
    void noEpochBeginsWhileAJobOutlivesItsClientAndItsLeader() {
        Probe client = client(0, RUN);
        say(client, job(RUN, 0, 1, false), new Close(RUN));
        elect(1);
        network.run(20_000);

        beginEpoch(1);

        assertThat(beginEpoch(1).epoch()).isZero();
    }

    @Test
    void aNewLeaderWaitsForClientsThatItHasNotHeardOf() {
        elect(1);
        network.run(2_000);

        beginEpoch(1);

        assertThat(beginEpoch(1).epoch()).isZero();
    }

    @Test
    void aRunThatOpensWhileTheEpochIsBeingWrittenIsNotToldSoAndCanAskAgain() throws IOException {
        give(new ShardOrder.Retire(TICKET, 1));
        controlLog.delay *= 100;
        beginEpoch(0);

        Probe early = client(0, RUN);
        network.run(1_000);

        assertThat(early.take(Opened.class)).isEmpty();
        assertThat(early.closed).isTrue();
        Probe again = client(0, RUN);
        assertThat(again.take(Epoch.class)).containsExactly(new Epoch(TICKET));
        assertThat(again.take(Opened.class)).hasSize(1);
    }

    @Test
    void aHubEmptiesItsCacheAndTurnsAwayThoseWhoKnewTheOldEpoch() throws IOException {
        Probe worker = worker(0);
        say(worker, new Commit(CHUNK, BYTES));
        endEpoch();
        assertThat(worker.closed).isTrue();

        Probe back = client(0);
        say(back, new Epoch(0), new Open(RUN, "model", "ann"));
        say(worker(0), new Commit(CHUNK, BYTES));

        assertThat(back.take(Outdated.class)).hasSize(1);
        assertThat(beginEpoch(0).runs()).isEmpty();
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
        network.run(8_000);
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

    @Test
    void aShardThatHasNotRetiredAnythingIsTakenForDeposed() {
        beginEpoch(0);
        network.run(1_000);

        Probe worker = worker(0);
        say(worker, new Commit(KEY, BYTES));

        assertThat(worker.take(Saved.class)).isEmpty();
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

    private void endEpoch() throws IOException {
        give(new ShardOrder.Retire(TICKET, 1));
        beginEpoch(0);
        assertThat(beginEpoch(0).epoch()).isEqualTo(TICKET);
        give(new ShardOrder.Fence(TICKET));
        network.run(1_000);
    }

    private EpochReply beginEpoch(int coordinator) {
        AtomicReference<EpochReply> reply = new AtomicReference<>();
        Network.Node node = controls.get(coordinator);
        node.execute(
                () -> reply.set(((Control) node.endpoint).beginEpoch(TICKET).orElseThrow()));
        network.run(15);
        return reply.get();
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
