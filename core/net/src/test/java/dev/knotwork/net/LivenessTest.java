package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.net.Probe.Closed;
import dev.knotwork.net.Probe.Opened;
import dev.knotwork.net.Probe.Received;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Watch;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Poll;
import dev.knotwork.values.Key;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LivenessTest {
    private Node node;

    @BeforeEach
    void start(@TempDir Path dir) {
        node = new Node(dir);
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void onlyASilentLinkIsClosedAndNotAQuietOrASlowOne() throws Exception {
        Link quiet = node.caller.open(node.address, Node.WORKER);
        node.hub.next(Opened.class);
        try (RawPeer slow = RawPeer.admitted(node, Node.WORKER)) {
            node.hub.next(Opened.class);
            try (RawPeer silent = RawPeer.admitted(node, Node.WORKER)) {
                Link doomed = node.hub.next(Opened.class).link();
                byte[] frame = RawPeer.frame(new Saved(new Key(1, 2), new byte[100_000]));
                int sent = 0;
                for (; node.hub.events.isEmpty(); sent++) {
                    slow.write(new byte[] {frame[sent]});
                    Thread.sleep(200);
                }
                Closed closed = node.hub.next(Closed.class);
                assertThat(closed.link()).isSameAs(doomed);
                assertThat(closed.reason()).contains("silent");
                assertThat(silent.readFrame()).as("a heartbeat").isEmpty();
                slow.write(Arrays.copyOfRange(frame, sent, frame.length));
                assertThat(node.hub.next(Received.class).message()).isInstanceOf(Saved.class);
            }
            node.caller.send(quiet, new Poll(1), 0);
            assertThat(node.hub.next(Received.class).message()).isEqualTo(new Poll(1));
        }
    }

    @Test
    void loopsThatWerePausedTogetherDoNotCallEachOtherDead() throws Exception {
        Link link = node.caller.open(node.address, Node.WORKER);
        node.hub.next(Opened.class);
        CompletableFuture<Void> hubWakes = new CompletableFuture<>();
        CompletableFuture<Void> callerWakes = new CompletableFuture<>();
        node.hub.loop.execute(hubWakes::join);
        node.caller.loop.execute(callerWakes::join);
        Thread.sleep(4500);
        hubWakes.complete(null);
        Thread.sleep(300);
        callerWakes.complete(null);
        node.caller.send(link, new Poll(1), 0);
        assertThat(node.hub.next(Received.class).message()).isEqualTo(new Poll(1));
    }

    @Test
    void aPausedPeerIsNotUnreachableEvenOnceItsBuffersAreFull() throws Exception {
        try (RawPeer _ = RawPeer.admitted(node, Node.WORKER)) {
            Link link = node.hub.next(Opened.class).link();
            node.hub.send(link, new Saved(new Key(1, 2), new byte[16 << 20]), 0);

            assertThat(node.hub.next(Closed.class).reason()).endsWith("silent for 4 seconds");
        }
    }

    @Test
    void aHostThatAcceptsAndSaysNothingIsGivenUp() throws Exception {
        try (ServerSocket frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            node.caller.dial(new Address("127.0.0.1", frozen.getLocalPort()), Node.WORKER);
            assertThat(node.caller.next(Closed.class).reason()).contains("does not answer");
        }
    }

    @Test
    void oneFrameMayAskForMoreThanALinkCanHaveWaiting() throws Exception {
        byte[] value = new byte[256 * 1024];
        int requests = Buffers.BACKLOG_LIMIT / value.length * 5 / 4;
        node.shard.onMessage = (link, message) -> link.send(new Saved(((Watch) message).key(), value), 0);
        Link link = node.caller.open(node.address, new Hello(Hello.Role.HUB, "hub-1", 0));

        node.caller.loop.execute(() ->
                IntStream.range(0, requests).forEach(number -> link.send(new Watch(new Key(0, number)), 0)));

        for (int number = 0; number < requests; number++) {
            assertThat(((Saved) node.caller.next(Received.class).message()).key())
                    .isEqualTo(new Key(0, number));
        }
    }

    @Test
    void aPeerThatDoesNotReadIsCutOff() throws Exception {
        try (RawPeer deaf = RawPeer.admitted(node, Node.WORKER)) {
            Link link = node.hub.next(Opened.class).link();
            Saved chunk = new Saved(new Key(1, 2), new byte[1 << 20]);
            while (node.hub.ask(node.hub.events::isEmpty)) {
                node.hub.send(link, chunk, 0);
                if (!node.hub.ask(((SocketLink) link)::isClosed)) {
                    deaf.write(RawPeer.sealed(new byte[Frames.HEADER]));
                }
            }
            assertThat(node.hub.next(Closed.class).reason()).contains("not reading");
        }
    }
}
