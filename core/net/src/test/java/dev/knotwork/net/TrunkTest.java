package dev.knotwork.net;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.net.Probe.Closed;
import dev.knotwork.net.Probe.Opened;
import dev.knotwork.net.Probe.Received;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Watch;
import dev.knotwork.protocol.KeyMessage.Won;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Poll;
import dev.knotwork.protocol.TrunkMessage.LaneFrame;
import dev.knotwork.protocol.TrunkMessage.OpenLane;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireWriter;
import dev.knotwork.protocol.relay.Patience;
import dev.knotwork.protocol.trunk.LaneService;
import dev.knotwork.protocol.trunk.Switchboard;
import dev.knotwork.protocol.trunk.Trunks;
import dev.knotwork.values.Key;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A hub's links to two shards of one machine share a socket, and each keeps the rules of a link. */
@Timeout(120)
class TrunkTest {
    private static final long HOUR = HOURS.toNanos(1);
    private static final Hello HUB = new Hello(Hello.Role.HUB, "hub-1", Hello.TRUNK);

    private final List<Probe> shards = new ArrayList<>();
    private final List<Link> up = new ArrayList<>();
    private final List<Link> down = new ArrayList<>();
    private Credentials credentials;
    private SocketLoop board;
    private Listener listener;
    private Probe hub;

    @BeforeEach
    void connect(@TempDir Path dir) throws Exception {
        credentials = Credentials.create(dir);
        Map<Integer, LaneService> services = new HashMap<>();
        for (int number : List.of(0, 1)) {
            shards.add(new Probe(
                    "shard-" + number,
                    credentials,
                    (loop, probe) ->
                            services.computeIfAbsent(number, _ -> new LaneService(loop, probe, (_, _) -> {}))));
        }
        board = SocketLoop.start("trunks", credentials, loop -> new Switchboard(loop, services));
        listener = Listener.open(new Address("127.0.0.1", 0), credentials, Map.of(Hello.TRUNK, board));
        hub = new Probe("hub", credentials, (loop, probe) -> new Trunks<>(loop, probe::diallingFrom));
        for (Probe shard : shards) {
            up.add(hub.open(listener.address(), HUB.to(up.size())));
            Opened opened = shard.next(Opened.class);
            assertThat(opened.thread()).isEqualTo("shard-" + down.size());
            assertThat(opened.link().hello()).isEqualTo(HUB.to(down.size()));
            down.add(opened.link());
        }
    }

    @AfterEach
    void stop() {
        listener.close();
        hub.close();
        shards.forEach(Probe::close);
        board.close();
    }

    @Test
    void aPatientMessageTravelsWithAnotherLanesUrgentOneAndKeepsItsPatience() throws Exception {
        hub.send(up.get(0), new Poll(0), HOUR);
        hub.send(up.get(1), new Poll(1), 0);
        assertThat(shards.get(0).next(Received.class)).isEqualTo(new Received(down.get(0), new Poll(0), HOUR));
        assertThat(shards.get(1).next(Received.class)).isEqualTo(new Received(down.get(1), new Poll(1), 0));
    }

    @Test
    void aHurriedRequestsEncodedAnswerWaitsForNothing() throws Exception {
        Won won = new Won(new Key(1, 2), 3);
        WireWriter encoded = new WireWriter(0);
        Wire.write(won, encoded);
        hub.send(up.get(0), new Commit(won.key(), new byte[1]), Patience.AT_ONCE);
        assertThat(shards.get(0).next(Received.class).patience()).isEqualTo(Patience.AT_ONCE);
        shards.get(0).loop.execute(() -> down.get(0).sendEncoded(encoded.array(), 0, encoded.size(), HOUR));
        assertThat(hub.next(Received.class).message()).isEqualTo(won);
    }

    @Test
    void eachLanesMessagesComeBackOnItWholeAndInOrder() throws Exception {
        shards.forEach(shard -> shard.onMessage = (link, message) -> link.send(message, link.patience()));
        Random random = new Random(1);
        Map<Link, ArrayDeque<Key>> sent = Map.of(up.get(0), new ArrayDeque<>(), up.get(1), new ArrayDeque<>());
        for (int i = 0; i < 500; i++) {
            byte[] value = new byte[random.nextInt(1 << random.nextInt(20))];
            random.nextBytes(value);
            Link lane = up.get(random.nextInt(2));
            sent.get(lane).add(Key.ofContent(value));
            hub.send(lane, new Commit(Key.ofContent(value), value), random.nextInt(2_000_000));
        }
        for (int i = 0; i < 500; i++) {
            Received echo = hub.next(Received.class);
            assertThat(Key.ofContent(((Commit) echo.message()).value()))
                    .isEqualTo(sent.get(echo.link()).remove());
        }
    }

    @Test
    void aLaneClosesAloneAfterWhatWasQueuedAndCanBeOpenedAgain() throws Exception {
        hub.loop.execute(() -> {
            up.get(0).send(new Poll(1), HOUR);
            up.get(0).close();
            up.get(0).send(new Poll(2), 0);
        });
        assertThat(shards.get(0).next(Received.class).message()).isEqualTo(new Poll(1));
        assertThat(shards.get(0).next(Closed.class).link()).isSameAs(down.get(0));
        assertThat(hub.next(Closed.class).link()).isSameAs(up.get(0));

        Link again = hub.open(listener.address(), HUB.to(0));
        shards.get(0).send(down.get(0), new Poll(3), 0);
        shards.get(0).send(shards.get(0).next(Opened.class).link(), new Poll(4), 0);
        assertThat(hub.next(Received.class)).isEqualTo(new Received(again, new Poll(4), 0));
        assertSecondLaneWorks();
    }

    @Test
    void aShardsExceptionClosesOnlyItsLane() throws Exception {
        shards.get(0).onMessage = (link, message) -> {
            throw new IllegalStateException("planted");
        };
        hub.send(up.get(0), new Poll(1), 0);
        assertThat(hub.next(Closed.class).link()).isSameAs(up.get(0));
        assertSecondLaneWorks();
    }

    @Test
    void aShardThatIsNotThereIsRefused() throws Exception {
        hub.dial(listener.address(), HUB.to(9));
        assertThat(hub.next(Closed.class).reason()).startsWith(Link.REFUSED).contains("no service 9");
        assertSecondLaneWorks();
    }

    @Test
    void aShardWhoseThreadHangsFallsSilentAlone() throws Exception {
        CompletableFuture<Void> wakes = new CompletableFuture<>();
        shards.get(0).loop.execute(wakes::join);
        assertThat(hub.next(Closed.class).link()).isSameAs(up.get(0));
        assertThat(hub.ask(() -> FailureTimes.isQuiet(up.get(0)))).isTrue();
        assertSecondLaneWorks();
        wakes.complete(null);
        assertThat(shards.get(0).next(Closed.class).link()).isSameAs(down.get(0));
    }

    @Test
    void everyLaneClosesWithItsTrunk() throws Exception {
        board.close();
        assertThat(List.of(hub.next(Closed.class).link(), hub.next(Closed.class).link()))
                .isEqualTo(up);
        for (Probe shard : shards) {
            shard.next(Closed.class);
        }
    }

    @Test
    void malformedMessagesCloseTheirLaneAndASilentHubsOtherLanesAreQuiet() throws Exception {
        try (RawPeer raw = RawPeer.tls(listener.address(), credentials.sslContext())) {
            raw.write(RawPeer.frame(HUB));
            raw.readFrame();
            for (Message message :
                    List.of(new OpenLane(1, 0), new OpenLane(2, 1), new LaneFrame(1, 0, new byte[] {-1}))) {
                raw.write(RawPeer.frame(message));
            }
            shards.get(0).next(Opened.class);
            assertThat(shards.get(0).next(Closed.class).reason()).doesNotContain("silent");
            Link lane = shards.get(1).next(Opened.class).link();
            assertThat(shards.get(1).next(Closed.class).reason()).contains("silent");
            assertThat(shards.get(1).ask(() -> FailureTimes.isQuiet(lane))).isTrue();
        }
    }

    @Test
    void oneFrameMayAskForMoreThanATrunkCanHaveWaiting() throws Exception {
        byte[] value = new byte[256 * 1024];
        int requests = Buffers.BACKLOG_LIMIT / value.length * 5 / 4;
        shards.get(0).onMessage = (link, message) -> link.send(new Saved(((Watch) message).key(), value), 0);
        hub.loop.execute(() ->
                IntStream.range(0, requests).forEach(number -> up.get(0).send(new Watch(new Key(0, number)), 0)));
        for (int number = 0; number < requests; number++) {
            assertThat(((Saved) hub.next(Received.class).message()).key()).isEqualTo(new Key(0, number));
        }
    }

    @Test
    void aShardThatIsBehindStopsOnlyItsOwnLaneUntilItHasCaughtUp() throws Exception {
        Level.enter(Level.newest());
        AtomicBoolean isSlow = new AtomicBoolean(true);
        shards.get(0).onMessage = (_, _) -> LockSupport.parkNanos(isSlow.get() ? 1_000_000 : 0);
        hub.loop.execute(() ->
                IntStream.range(0, 200_000).forEach(number -> up.get(0).send(new Claim(new Key(0, number)), 0)));
        await().atMost(60, SECONDS).until(() -> hub.ask(up.get(0)::isBackedUp));
        assertThat(hub.ask(up.get(1)::isBackedUp)).isFalse();
        isSlow.set(false);
        await().atMost(60, SECONDS).until(() -> !hub.ask(up.get(0)::isBackedUp));
    }

    private void assertSecondLaneWorks() throws InterruptedException {
        hub.send(up.get(1), new Poll(7), 0);
        assertThat(shards.get(1).next(Received.class).message()).isEqualTo(new Poll(7));
    }
}
