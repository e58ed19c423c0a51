package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.hub.Hub;
import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Fail;
import dev.knotwork.protocol.KeyMessage.Failed;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Hold;
import dev.knotwork.protocol.KeyMessage.Release;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Wait;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Leaving;
import dev.knotwork.protocol.SectionMessage.Relayed;
import dev.knotwork.protocol.SectionMessage.RepeatShards;
import dev.knotwork.protocol.SectionMessage.Section;
import dev.knotwork.protocol.SectionMessage.ShardRepeated;
import dev.knotwork.protocol.SectionMessage.Verdict;
import dev.knotwork.protocol.relay.Claims;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker holds a key that its hub has passed on unread. */
class SectionScenarioTest extends Scenario {
    private static final byte[] ONE = {1};

    private int count;
    private SectionProbe holder;
    private Probe stranger;

    @BeforeEach
    void grantTheKey() {
        startHubs(2);
        holder = sender(0);
        stranger = worker(1);
        assertThat(holder.claim(KEY)).isTrue();
        network.run(15);
        assertThat(holder.probe.take(KeyMessage.class)).containsExactly(new Granted(KEY, CrashCount.NONE));
        assertThat(((Hub) hubs.getFirst().endpoint).pendingKeys()).isZero();
    }

    private SectionProbe sender(int hub) {
        Network.Node node = network.start(loop -> new SectionProbe(loop, hub(hub), "sender" + count++));
        network.run(5);
        return (SectionProbe) node.endpoint;
    }

    private void strangerWaits() {
        say(stranger, new Claim(KEY));
        assertThat(stranger.take(KeyMessage.class)).containsExactly(new Wait(KEY));
    }

    @Test
    void manyKeysShareOneVerdictEachWay() throws IOException {
        List<Key> keys = IntStream.range(100, 200).mapToObj(Scenario::key).toList();
        AtomicInteger verdicts = count(message -> message instanceof Verdict);
        keys.forEach(holder::claim);
        network.run(15);
        assertThat(holder.probe.take(Granted.class)).extracting(Granted::key).isEqualTo(keys);
        keys.forEach(key -> holder.commit(key, ONE));
        network.run(15);

        assertThat(holder.probe.take(Saved.class)).extracting(Saved::key).isEqualTo(keys);
        assertThat(verdicts).as("on two links").hasValue(4);
        assertThat(store().get(keys.getLast())).isEqualTo(ONE);
    }

    @Test
    void aSuddenHotKeyHasOneWaiterForEachHub() {
        List<SectionProbe> crowd =
                IntStream.range(0, 20).mapToObj(i -> sender(i % 2)).toList();
        AtomicInteger claims = count(Claim.class::isInstance);
        AtomicInteger answers = count(Relayed.class::isInstance);
        crowd.forEach(worker -> worker.claim(KEY));
        network.run(15);
        holder.commit(KEY, ONE);
        network.run(15);

        assertThat(claims).hasValue(2);
        assertThat(answers).as("only the holder is answered past its hub").hasValue(1);
        for (SectionProbe worker : crowd) {
            assertThat(worker.probe.take(KeyMessage.class))
                    .extracting(message -> message.getClass().getSimpleName())
                    .containsExactly("Wait", "Saved");
        }
    }

    @Test
    void aLoserIsToldTheValueThatWon() {
        say(stranger, new KeyMessage.Commit(KEY, new byte[] {2}));
        holder.probe.take(KeyMessage.class);
        holder.commit(KEY, ONE);
        network.run(15);
        assertThat(holder.probe.take(KeyMessage.class))
                .singleElement()
                .isInstanceOfSatisfying(
                        Saved.class, saved -> assertThat(saved.value()).containsExactly(2));
    }

    @Test
    void aReleaseReachesTheShard() {
        strangerWaits();
        say(holder.probe, new Release(KEY, CrashCount.NONE));
        assertThat(stranger.take(KeyMessage.class)).containsExactly(new Granted(KEY, CrashCount.NONE));
    }

    @Test
    void aFailureReachesTheOtherWaiters() {
        strangerWaits();
        say(holder.probe, new Fail(KEY, ONE));
        assertThat(stranger.take(KeyMessage.class)).singleElement().isInstanceOf(Failed.class);
    }

    @Test
    void aDeathCountsAgainstTheKeyThoughNobodyWaits() {
        holder.probe.link.close();
        network.run(15);
        SectionProbe next = sender(1);
        next.claim(KEY);
        network.run(15);
        assertThat(next.probe.take(Granted.class))
                .singleElement()
                .satisfies(granted -> assertThat(granted.crashes()).isNotEqualTo(CrashCount.NONE));
    }

    @Test
    void aWorkerThatMovesKeepsTheKey() {
        strangerWaits();
        holder.probe.send(new Leaving());
        holder.probe.link.close();
        network.run(300);
        say(worker(1), new Hold(KEY));
        network.run(2000);
        assertThat(stranger.take(KeyMessage.class)).isEmpty();
    }

    @Test
    void theKeyGoesToAnotherWhenItsHubIsLost() {
        strangerWaits();
        hubs.getFirst().kill();
        network.run(900);
        assertThat(stranger.take(KeyMessage.class)).isEmpty();
        network.run(300);
        assertThat(stranger.take(KeyMessage.class)).containsExactly(new Granted(KEY, CrashCount.NONE));
    }

    @Test
    void aNewLeaderGrantsNothingUntilTheWorkerHasRepeatedItself() {
        strangerWaits();
        network.run(1100);
        elect(1);
        network.run(300);
        assertThat(holder.probe.take(RepeatShards.class)).containsExactly(new RepeatShards(List.of(0)));
        say(stranger, new Claim(key(2)));
        assertThat(stranger.take(Granted.class)).isEmpty();

        say(holder.probe, new Hold(KEY), new ShardRepeated(0));
        assertThat(stranger.take(Granted.class)).extracting(Granted::key).containsExactly(key(2));
    }

    @Test
    void aHubThatReadsItsLeadersNextGreetingAndAVerdictTogetherPassesThatOn() {
        Network.Node hub = hubs.getFirst();
        SlowReader slow = new SlowReader(hub.endpoint);
        hub.endpoint = slow;
        elect(0);
        network.run(5);
        assertThat(holder.claim(key(2))).isTrue();
        network.run(2000);
        hub.endpoint = slow.hub;
        hub.execute(() -> slow.unread.forEach(Runnable::run));
        network.run(15);
        assertThat(holder.probe.take(RepeatShards.class)).hasSize(1);

        say(holder.probe, new Hold(KEY), new Claim(key(2)), new ShardRepeated(0));
        network.run(30_000);
        assertThat(holder.probe.take(Granted.class)).extracting(Granted::key).containsExactly(key(2));
    }

    /** A hub that is behind with what the shard has sent. */
    private record SlowReader(Endpoint hub, List<Runnable> unread) implements Endpoint {
        SlowReader(Endpoint hub) {
            this(hub, new ArrayList<>());
        }

        @Override
        public void opened(Link link) {
            hub.opened(link);
        }

        @Override
        public void received(Link link, Message message) {
            if (link.hello().service() == 0) {
                unread.add(() -> hub.received(link, message));
            } else {
                hub.received(link, message);
            }
        }

        @Override
        public void closed(Link link, String reason) {
            hub.closed(link, reason);
        }

        @Override
        public long tick(long now) {
            return hub.tick(now);
        }
    }

    /** With no claim before them, the commits are all answered by key. */
    @Test
    void aWorkerSendsValuesAtTheShardsPace() throws IOException {
        List<Key> keys = IntStream.range(1_000, 13_000).mapToObj(Scenario::key).toList();
        shardLog.delay = 100 * MILLI;
        AtomicLong bytes = new AtomicLong();
        network.tap = (link, message) -> {
            if (link == holder.probe.link && message instanceof Section section) {
                bytes.addAndGet(section.body().length);
            }
        };
        keys.forEach(key -> holder.commit(key, valueOf(key)));
        network.run(50);
        assertThat(bytes.get()).isPositive().isLessThan(Claims.SHARED_BYTES);

        network.run(4000);
        assertThat(holder.probe.take(Saved.class)).extracting(Saved::key).isEqualTo(keys);
        assertThat(store().get(keys.getLast())).isEqualTo(valueOf(keys.getLast()));
    }

    private static byte[] valueOf(Key key) {
        return ByteBuffer.allocate(4000).putLong(100, key.low()).array();
    }
}
