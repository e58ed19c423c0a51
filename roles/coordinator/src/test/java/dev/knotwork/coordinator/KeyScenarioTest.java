package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Fail;
import dev.knotwork.protocol.KeyMessage.Failed;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Hold;
import dev.knotwork.protocol.KeyMessage.Release;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Wait;
import dev.knotwork.protocol.KeyMessage.Watch;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Leading;
import dev.knotwork.protocol.NodeMessage.Move;
import dev.knotwork.protocol.RunMessage.Accepted;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyScenarioTest extends Scenario {
    private static final byte[] ONE = {1};
    private static final byte[] TWO = {2};

    private Probe holder;
    private Probe neighbour;
    private Probe stranger;

    @BeforeEach
    void grantTheKey() {
        startHubs(2);
        holder = worker(0);
        stranger = worker(1);
        neighbour = worker(0);
        say(holder, new Claim(KEY));
        assertThat(holder.take(KeyMessage.class)).containsExactly(new Granted(KEY, CrashCount.NONE));
    }

    @Test
    void aHubSendsLargeValuesAtTheShardsPaceAlsoToANewLeader() {
        startHubs(1);
        Probe worker = worker(0);
        byte[] value = new byte[256 * 1024];
        elect(-1);
        for (int number = 0; number < 500; number++) {
            worker.send(new Commit(key(number), value));
        }
        network.run(100);
        shardLog.delay *= 10;
        AtomicInteger commits = count(Commit.class::isInstance);

        elect(1);
        network.run(10);
        assertThat(commits).as("half of 40 MB, with two hubs").hasValue(80);
        network.run(5_000);

        assertThat(commits).hasValue(500);
        assertThat(worker.take(Saved.class)).hasSize(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 256 * 1024})
    void manyHubsWaitForASlowShardAndKeepTheirLinks(int valueBytes) {
        int first = hubs.size();
        int count = 17;
        startHubs(count);
        byte[] value = new byte[valueBytes];
        int each = (8 << 20) / valueBytes;
        shardLog.delay *= 10;
        AtomicInteger commits = count(Commit.class::isInstance);
        List<Probe> workers =
                IntStream.range(first, count).mapToObj(this::worker).toList();

        for (int number = 0; number < each * workers.size(); number++) {
            workers.get(number / each).send(new Commit(key(100 + number), value));
        }
        network.run(5_000);

        workers.forEach(worker -> assertThat(worker.take(Saved.class)).hasSize(each));
        assertThat(commits).as("each is sent once on each hop").hasValue(2 * each * workers.size());
    }

    @Test
    void aSmallValuePassesTheLargeOnesThatWaitAtItsHub() {
        byte[] value = new byte[256 * 1024];
        shardLog.delay *= 10;
        IntStream.range(100, 400).forEach(number -> neighbour.send(new Commit(key(number), value)));
        network.run(5);

        neighbour.send(new Commit(KEY, ONE));
        network.run(5_000);

        List<Key> order = neighbour.take(Saved.class).stream().map(Saved::key).toList();
        assertThat(order).hasSize(301);
        assertThat(order.indexOf(KEY)).isLessThan(100);
    }

    @Test
    void aStampedeReachesTheShardOncePerHub() throws IOException {
        List<Probe> crowd = IntStream.range(0, 60).mapToObj(i -> worker(i % 2)).toList();
        crowd.forEach(worker -> worker.send(new Claim(KEY)));
        network.run(5);
        say(holder, new Commit(KEY, ONE));
        for (Probe worker : crowd) {
            assertThat(worker.take(KeyMessage.class)).hasExactlyElementsOfTypes(Wait.class, Saved.class);
        }
        Status status = query(Status.class, "status");
        assertThat(status.hotKeys()).containsExactly(new Status.HotKey(KEY.toString(), 61, 2));
        assertThat(status.shards()).containsExactly(new Status.Shard(0, "c0", 1, 2, 0));
    }

    @Test
    void aClaimIsAnsweredThoughItsHubTellsTheNewLeaderOnlyOfAHolder() {
        elect(-1);
        network.run(15);
        say(neighbour, new Claim(key(2)));
        say(holder, new KeyMessage.Hold(key(2)));
        elect(1);
        network.run(15);
        assertThat(neighbour.take(KeyMessage.class)).containsExactly(new Wait(key(2)));
    }

    @Test
    void aCallThatPassesBetweenThievesIsNotHot() throws IOException {
        for (Probe thief : List.of(neighbour, stranger, holder, neighbour)) {
            say(thief, new Claim(key(2)));
            say(thief, new Release(key(2), CrashCount.NONE), new Watch(key(2)));
        }
        assertThat(query(Status.class, "status").hotKeys()).isEmpty();
    }

    @Test
    void nobodyGetsAValueBeforeItIsApplied() {
        shardLog.delay = 500 * MILLI;
        say(holder, new Commit(KEY, ONE));
        say(neighbour, new Claim(KEY));
        say(stranger, new Claim(KEY));
        assertThat(Stream.of(holder, neighbour, stranger))
                .allMatch(probe -> values(probe).isEmpty());
        network.run(500);
        assertThat(Stream.of(holder, neighbour, stranger))
                .allMatch(probe -> values(probe).equals(List.of(1)));
    }

    @Test
    void theSecondToCommitGetsTheFirstValue() {
        holder.send(new Commit(KEY, ONE));
        say(neighbour, new Commit(KEY, TWO));
        say(stranger, new Commit(KEY, TWO));
        assertThat(Stream.of(holder, neighbour, stranger))
                .allMatch(probe -> values(probe).equals(List.of(1)));
    }

    @Test
    void aValueThatSlippedIntoTheLogWins() {
        ResultBatch earlier = new ResultBatch();
        earlier.add(KEY, TWO);
        shardLog.apply(earlier.finish(0));
        say(holder, new Commit(KEY, ONE), new Commit(key(2), ONE));
        assertThat(values(holder)).containsExactly(2, 1);
    }

    @Test
    void aFailedAppendIsNotAnsweredUntilARetrySucceeds() {
        shardLog.failures = 2;
        say(holder, new Commit(KEY, ONE));
        assertThat(values(holder)).isEmpty();
        network.run(300);
        assertThat(values(holder)).containsExactly(1);
    }

    @Test
    void aShardThatCannotReadItsStoreGrantsNothing() throws IOException {
        store().close();
        say(stranger, new Claim(key(2)));
        assertThat(stranger.take(KeyMessage.class)).isEmpty();
        assertThat(query(Status.class, "status").shards().getFirst().leader()).isEmpty();
    }

    @Test
    void aDeadHoldersKeyGoesToOneNeighbourAsASuspect() {
        say(stranger, new Claim(KEY));
        say(neighbour, new Claim(KEY));
        holder.link.close();
        network.run(5);
        assertThat(neighbour.take(Granted.class)).containsExactly(new Granted(KEY, CrashCount.OVER_LIMIT));
        assertThat(stranger.take(Granted.class)).isEmpty();
    }

    @Test
    void amongFourWorkersItTakesASecondDeathToMakeAStrongSuspect() {
        worker(1);
        network.run(500);
        say(neighbour, new Claim(KEY));
        say(stranger, new Claim(KEY));
        holder.link.close();
        network.run(5);
        assertThat(neighbour.take(Granted.class)).containsExactly(new Granted(KEY, CrashCount.ONCE));
        neighbour.link.close();
        network.run(5);
        assertThat(stranger.take(Granted.class)).containsExactly(new Granted(KEY, CrashCount.OVER_LIMIT));
    }

    @Test
    void aWatcherIsNeverGrantedAndStillGetsTheValue() {
        say(neighbour, new Watch(KEY));
        say(stranger, new Claim(KEY));
        holder.link.close();
        network.run(5);
        assertThat(stranger.take(Granted.class)).containsExactly(new Granted(KEY, CrashCount.OVER_LIMIT));
        say(stranger, new Commit(KEY, ONE));
        assertThat(neighbour.take(KeyMessage.class)).hasExactlyElementsOfTypes(Wait.class, Saved.class);
    }

    @Test
    void theSuspectMarkOutlastsTheClaimButNotForEver() {
        holder.link.close();
        network.run(60_000);
        say(stranger, new Claim(KEY));
        say(stranger, new Release(KEY, CrashCount.NONE));
        network.run(600_000);
        say(stranger, new Claim(KEY));
        assertThat(stranger.take(Granted.class))
                .containsExactly(new Granted(KEY, CrashCount.OVER_LIMIT), new Granted(KEY, CrashCount.NONE));
    }

    @Test
    void aThiefBesideItsVictimIsGrantedWithoutAWait() {
        say(holder, new Watch(key(2)));
        say(neighbour, new Claim(key(2)));
        assertThat(holder.take(KeyMessage.class)).containsExactly(new Wait(key(2)));
        assertThat(neighbour.take(KeyMessage.class)).containsExactly(new Granted(key(2), CrashCount.NONE));
    }

    @Test
    void aFailureReachesThoseAttachedAndIsNotSaved() {
        say(neighbour, new Claim(KEY));
        say(stranger, new Watch(KEY));
        say(holder, new Fail(KEY, TWO));
        assertThat(neighbour.take(Failed.class)).hasSize(1);
        assertThat(stranger.take(KeyMessage.class)).hasExactlyElementsOfTypes(Wait.class, Failed.class);
        assertThat(holder.take(KeyMessage.class)).isEmpty();
        say(stranger, new Claim(KEY));
        assertThat(stranger.take(KeyMessage.class)).containsExactly(new Granted(KEY, CrashCount.NONE));
    }

    @Test
    void aFailureThatCrossesAHoldLeavesNoHolderBehind() {
        say(stranger, new Claim(KEY));
        holder.send(new Fail(KEY, TWO));
        network.after(MILLI / 4, () -> stranger.send(new Hold(KEY)));
        network.run(15);
        say(neighbour, new Claim(KEY));
        assertThat(neighbour.take(KeyMessage.class)).containsExactly(new Granted(KEY, CrashCount.NONE));
    }

    @Test
    void aFailureDoesNotReachOneWhoHasCommitted() {
        stranger.send(new Commit(KEY, ONE));
        say(holder, new Fail(KEY, TWO));
        assertThat(stranger.take(KeyMessage.class)).hasExactlyElementsOfTypes(Saved.class);
    }

    @Test
    void aNewLeaderGrantsAsSoonAsEveryHubHasRepeatedWhatItHolds() {
        say(stranger, new Claim(KEY));
        elect(1);
        say(stranger, new Claim(key(2)));
        assertThat(stranger.take(Granted.class)).containsExactly(new Granted(key(2), CrashCount.NONE));
        network.run(2000);
        assertThat(stranger.take(Granted.class)).isEmpty();
        say(holder, new Commit(KEY, ONE));
        assertThat(values(stranger)).containsExactly(1);
    }

    @Test
    void aNewLeaderHearsTheHolderOutBeforeItGrantsIfItsHubHasJustGone() {
        say(stranger, new Claim(KEY));
        hubs.getFirst().kill();
        network.run(5);
        elect(1);
        network.run(5);
        say(stranger, new Claim(key(2)));
        assertThat(stranger.take(Granted.class)).isEmpty();
        Probe moved = worker(1);
        say(moved, new KeyMessage.Hold(KEY));
        network.run(2000);
        assertThat(stranger.take(Granted.class)).containsExactly(new Granted(key(2), CrashCount.NONE));
        say(moved, new Commit(KEY, ONE));
        assertThat(values(stranger)).containsExactly(1);
    }

    @Test
    void aCommitMadeWhileNobodyLeadsIsRepeated() {
        elect(-1);
        say(holder, new Commit(KEY, ONE));
        elect(1);
        network.run(15);
        assertThat(values(holder)).containsExactly(1);
    }

    @Test
    void aLostHubsHolderKeepsItsKeyThroughAnotherHub() {
        say(neighbour, new Claim(key(2)));
        say(stranger, new Claim(KEY), new Claim(key(2)));
        hubs.getFirst().kill();
        network.run(300);
        say(worker(1), new Hold(KEY));
        assertThat(stranger.take(Granted.class)).isEmpty();
        network.run(1000);
        assertThat(stranger.take(Granted.class)).containsExactly(new Granted(key(2), CrashCount.NONE));
    }

    @Test
    void aMovedWorkersKeysAreNeitherRerunNorSuspect() {
        List<Probe> extra = List.of(worker(0), worker(0));
        Probe mover = extra.getLast();
        say(mover, new Claim(key(2)), new Claim(key(3)));
        say(neighbour, new Claim(key(2)), new Claim(key(3)));
        network.run(200);
        assertThat(mover.take(Move.class)).containsExactly(new Move(hub(1)));
        mover.link.close();
        say(worker(1), new Hold(key(2)));
        assertThat(neighbour.take(Granted.class)).isEmpty();
        network.run(1500);
        assertThat(neighbour.take(Granted.class)).containsExactly(new Granted(key(3), CrashCount.NONE));
    }

    @Test
    void onlyASharedValueIsCached() {
        say(holder, new Commit(KEY, ONE));
        var forwarded = count(message -> message instanceof Watch);
        say(neighbour, new Watch(KEY));
        assertThat(forwarded).hasValue(2);
        say(holder, new Watch(KEY));
        assertThat(forwarded).hasValue(3);
        assertThat(values(holder)).containsExactly(1, 1);
    }

    @Test
    void aHubKeepsItsWorkersResultsOnceSomeOfTheirSizeHaveBeenAskedFor() {
        say(holder, new Commit(KEY, ONE));
        say(neighbour, new Claim(KEY));
        say(holder, new Claim(key(2)));
        say(holder, new Commit(key(2), TWO));
        elect(-1);
        say(neighbour, new Claim(key(2)));
        assertThat(values(neighbour)).containsExactly(1, 2);
    }

    @Test
    void patientCommitsShareAnEntry() {
        for (int i = 0; i < 5; i++) {
            holder.send(new Commit(key(i), ONE), 40 * MILLI);
            network.run(1);
        }
        network.run(2 * 40 + 20);
        assertThat(values(holder)).hasSize(5);
        assertThat(shardLog.entries).isEqualTo(1);
    }

    @Test
    void aSlowDiskHoldsBackGrantsUntilItCatchesUp() {
        shardLog.delay = 200 * MILLI;
        for (int i = 100; i < 200; i++) {
            holder.send(new Commit(key(i), new byte[ChunkStore.MAX_BYTES]));
        }
        say(neighbour, new Claim(key(2)));
        assertThat(neighbour.take(KeyMessage.class)).containsExactly(new Wait(key(2)));
        network.run(2000);
        assertThat(neighbour.take(KeyMessage.class)).containsExactly(new Granted(key(2), CrashCount.NONE));
        assertThat(values(holder)).hasSize(100);
    }

    @Test
    void aClientMayStoreContentAndNothingElse() throws IOException {
        Probe honest = client(0);
        say(honest, new Commit(Key.ofContent(TWO), TWO));
        assertThat(values(honest)).containsExactly(2);
        List<Message> forbidden = List.of(
                new Commit(KEY, TWO),
                new Claim(KEY),
                new Hold(KEY),
                new Fail(KEY, TWO),
                new Answer(RUN, new Ticket(0, 0), TWO),
                new Demand(RUN, 1, 0, true, 0),
                new Leading(99, 0, 0),
                new Accepted(RUN, 0));
        for (Message message : forbidden) {
            Probe client = client(0);
            say(client, message);
            assertThat(client.closed).as("after %s", message).isTrue();
        }
        say(honest, new Release(KEY, CrashCount.OVER_LIMIT));
        say(holder, new Release(KEY, CrashCount.NONE));
        say(stranger, new Claim(KEY));
        assertThat(stranger.take(KeyMessage.class)).containsExactly(new Granted(KEY, CrashCount.NONE));
        assertThat(store().get(KEY)).isNull();
    }

    /** The first byte of each value that it was given. */
    private static List<Integer> values(Probe probe) {
        return probe.take(Saved.class).stream()
                .map(saved -> (int) saved.value()[0])
                .toList();
    }
}
