package dev.knotwork.net;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.net.Probe.Closed;
import dev.knotwork.net.Probe.Opened;
import dev.knotwork.net.Probe.Received;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Won;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Poll;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.relay.Patience;
import dev.knotwork.values.Key;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LinkTest {
    private static final long HOUR = HOURS.toNanos(1);

    private Node node;
    private Probe caller;
    private Probe hub;
    private Link up;
    private Link down;

    @BeforeEach
    void connect(@TempDir Path dir) throws Exception {
        node = new Node(dir);
        caller = node.caller;
        hub = node.hub;
        up = caller.open(node.address, Node.WORKER);
        down = hub.next(Opened.class).link();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void aLinkMovesToTheLoopThatItsHelloNames() throws Exception {
        Hello hello = new Hello(Hello.Role.HUB, "hub-2", 0);
        caller.dial(node.address, hello);
        Opened opened = node.shard.next(Opened.class);
        assertThat(opened.thread()).isEqualTo("shard");
        assertThat(opened.link().hello()).isEqualTo(hello);
        assertThat(down.hello()).isEqualTo(Node.WORKER);
    }

    @Test
    void aSharedServiceGivesEachWorkerToItsEmptiestLoop() throws Exception {
        try (Listener shared = Listener.openShared(
                new Address("127.0.0.1", 0), node.credentials, Map.of(Hello.HUB, List.of(hub.loop, node.shard.loop)))) {
            for (Probe expected : List.of(hub, node.shard, hub, node.shard)) {
                caller.open(shared.address(), Node.WORKER);
                assertThat(expected.next(Opened.class).link().hello()).isEqualTo(Node.WORKER);
            }
        }
    }

    @Test
    void messagesOfEverySizeComeBackWholeAndInOrder() throws Exception {
        hub.onMessage = (link, message) -> link.send(message, 0);
        Random random = new Random(1);
        List<Key> sent = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            byte[] value = new byte[random.nextInt(1 << random.nextInt(20))];
            random.nextBytes(value);
            sent.add(Key.ofContent(value));
            caller.send(up, new Commit(sent.getLast(), value), random.nextInt(2_000_000));
        }
        for (Key key : sent) {
            Commit echo = (Commit) caller.next(Received.class).message();
            assertThat(List.of(echo.key(), Key.ofContent(echo.value()))).containsOnly(key);
        }
    }

    @Test
    void aPatientMessageWaitsForAnUrgentOneAndSharesItsFrame() throws Exception {
        caller.send(up, new Poll(1), HOUR);
        assertThat(hub.events.poll(100, MILLISECONDS)).isNull();
        caller.send(up, new Poll(2), 70);

        assertThat(hub.next(Received.class)).isEqualTo(new Received(down, new Poll(1), 70));
        assertThat(hub.next(Received.class)).isEqualTo(new Received(down, new Poll(2), 70));
    }

    @Test
    void anAmpleFrameWaitsForNoMoreAndKeepsItsPatience() throws Exception {
        caller.send(up, new Poll(1), HOUR);
        caller.send(up, new Commit(new Key(1, 2), new byte[SocketLink.AMPLE_FRAME]), HOUR);

        assertThat(hub.next(Received.class)).isEqualTo(new Received(down, new Poll(1), HOUR));
    }

    @Test
    void aHurriedRequestHurriesItsOwnAnswersAndNotItsNeighbours() throws Exception {
        Claim hurried = new Claim(new Key(1, 2));
        caller.send(up, new Poll(1), HOUR);
        caller.send(up, hurried, Patience.AT_ONCE);
        assertThat(hub.next(Received.class)).isEqualTo(new Received(down, new Poll(1), HOUR));
        assertThat(hub.next(Received.class)).isEqualTo(new Received(down, hurried, Patience.AT_ONCE));
        assertThat(hub.ask(down::patience)).isEqualTo(HOUR);

        for (Message answer : List.of(new Granted(hurried.key(), CrashCount.NONE), new Won(hurried.key(), 3))) {
            hub.send(down, answer, HOUR);
            assertThat(caller.next(Received.class).message()).isEqualTo(answer);
        }
    }

    @Test
    void aFullFrameLeavesDespitePatienceAndPace() throws Exception {
        caller.loop.execute(() -> up.pace(HOUR));
        caller.send(up, full(), Long.MAX_VALUE);
        caller.send(up, full(), HOUR);
        assertThat(hub.next(Received.class).patience()).isEqualTo(Long.MAX_VALUE);
        assertThat(hub.next(Received.class).patience()).isEqualTo(HOUR);
    }

    @Test
    void aDropInThePeersPatienceReleasesWhatIsQueuedForIt() throws Exception {
        caller.send(up, full(), HOUR);
        hub.next(Received.class);
        hub.send(down, new Poll(1), HOUR);
        assertThat(caller.events.poll(100, MILLISECONDS)).isNull();
        caller.send(up, new Poll(2), 0);
        assertThat(caller.next(Received.class)).isEqualTo(new Received(up, new Poll(1), HOUR));
    }

    @Test
    void paceHoldsAnUrgentMessageUntilItIsLifted() throws Exception {
        caller.loop.execute(() -> up.pace(HOUR));
        caller.send(up, new Poll(1), 0);
        hub.next(Received.class);
        caller.send(up, new Poll(2), 0);
        assertThat(hub.events.poll(100, MILLISECONDS)).isNull();
        caller.loop.execute(() -> up.pace(0));
        assertThat(hub.next(Received.class).message()).isEqualTo(new Poll(2));
    }

    @Test
    void closeSendsWhatIsQueuedAndIsReportedOnceAndLater() throws Exception {
        assertThat(caller.ask(() -> {
                    up.send(new Poll(1), HOUR);
                    up.close();
                    up.close();
                    up.send(new Poll(2), 0);
                    return caller.events.size();
                }))
                .isZero();
        assertThat(hub.next(Received.class).message()).isEqualTo(new Poll(1));
        assertThat(hub.next(Closed.class).link()).isSameAs(down);
        assertThat(caller.next(Closed.class).link()).isSameAs(up);
        node.close();
        assertThat(caller.events).isEmpty();
        assertThat(hub.events).isEmpty();
    }

    @Test
    void aLinkClosedBeforeItOpensIsStillReported() throws Exception {
        caller.loop.execute(() -> caller.loop.connect(node.address, Node.WORKER).close());
        assertThat(caller.next(Closed.class).link()).isNotSameAs(up);
    }

    @Test
    void closingALoopRunsItsTasksAndDeliversTheirMessages() throws Exception {
        caller.send(up, new Poll(1), HOUR);
        caller.close();
        assertThat(hub.next(Received.class).message()).isEqualTo(new Poll(1));
        assertThat(hub.next(Closed.class).reason()).contains("closed the connection");
    }

    @Test
    void anEndpointsExceptionClosesOnlyTheLinkThatCausedIt() throws Exception {
        Link other = caller.open(node.address, Node.WORKER);
        hub.next(Opened.class);
        hub.onMessage = (link, message) -> {
            if (message.equals(new Poll(1))) {
                throw new IllegalStateException("planted");
            }
        };
        caller.send(up, new Poll(1), 0);
        assertThat(hub.next(Closed.class).reason()).contains("planted");
        assertThat(caller.next(Closed.class).link()).isSameAs(up);
        caller.send(other, new Poll(2), 0);
        assertThat(hub.next(Received.class).message()).isEqualTo(new Poll(2));
    }

    @Test
    void anErrorEndsTheLoopAndItsPeersSeeThat() throws Exception {
        Error error = new OutOfMemoryError("planted");
        hub.onMessage = (link, message) -> {
            throw error;
        };
        caller.send(up, new Poll(1), 0);
        assertThat(hub.failure.get()).isSameAs(error);
        assertThat(caller.next(Closed.class).reason()).doesNotContain("silent");
        caller.dial(node.address, Node.WORKER);
        assertThat(caller.next(Closed.class).reason()).doesNotStartWith(Link.REFUSED);
    }

    @Test
    void aFailedTaskEndsTheLoop() throws Exception {
        hub.loop.execute(() -> {
            throw new IllegalStateException("planted");
        });
        assertThat(hub.failure.get()).hasMessage("planted");
    }

    @Test
    void aMessageOverTheLimitClosesItsLink() throws Exception {
        caller.send(up, new Reply(1, true, "x".repeat(SocketLink.MAX_MESSAGE)), 0);
        assertThat(caller.next(Closed.class).reason()).contains("Reply is over the limit");
    }

    @Test
    void tasksFromManyThreadsAllRunInEachThreadsOrder() throws Exception {
        int[] last = new int[4];
        CountDownLatch inOrder = new CountDownLatch(last.length * 50_000);
        IntStream.range(0, last.length)
                .forEach(thread -> Thread.ofPlatform()
                        .start(() -> IntStream.range(0, 50_000)
                                .forEach(i -> hub.loop.execute(() -> {
                                    if (last[thread]++ == i) {
                                        inOrder.countDown();
                                    }
                                }))));
        inOrder.await();
        assertThat(last).containsOnly(50_000);
    }

    private static Message full() {
        return new Commit(new Key(1, 2), new byte[SocketLink.FULL_FRAME]);
    }
}
