package dev.knotwork.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.net.Probe.Closed;
import dev.knotwork.net.Probe.Opened;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Hello.Role;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Poll;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AdmissionTest {
    @TempDir
    Path dir;

    private Node node;

    @BeforeEach
    void start() {
        node = new Node(dir.resolve("ours"));
    }

    /** Whatever a test did, nobody else got in, and the node still admits a client. */
    @AfterEach
    void stillServes() throws Exception {
        try (Node running = node;
                Probe client = new Probe("client", running.clientCredentials)) {
            client.open(running.address, Node.CLIENT);
            assertThat(running.hub.next(Opened.class).link().hello())
                    .isEqualTo(Node.CLIENT.from(running.clientCredentials.holder()));
            assertThat(running.shard.events).isEmpty();
        }
    }

    @Test
    void aClientsCertificateOpensNoOtherRoleOrService() throws Exception {
        for (Role role : List.of(Role.WORKER, Role.HUB, Role.COORDINATOR)) {
            assertThat(reason(node.clientCredentials, node.address, new Hello(role, "x", Hello.HUB)))
                    .startsWith(Link.REFUSED)
                    .contains("cannot join as a node");
        }
        assertThat(reason(node.clientCredentials, node.address, new Hello(Role.CLIENT, "x", 0)))
                .contains("only a hub");
    }

    @Test
    void aWorkersCertificateJoinsAsAWorkerAndNothingMore() throws Exception {
        Credentials worker = node.credentials.forWorker();
        for (Hello hello : List.of(
                new Hello(Role.HUB, "x", 0),
                new Hello(Role.WORKER, "x", 0),
                new Hello(Role.WORKER, "x", Hello.OPERATOR),
                new Hello(Role.COORDINATOR, "x", Hello.OPERATOR))) {
            assertThat(reason(worker, node.address, hello)).contains("a worker's credentials cannot join as a node");
        }
    }

    @Test
    void aWorkersCertificateServesOtherWorkersAndCannotPoseAsAHub() throws Exception {
        Credentials worker = node.credentials.forWorker();
        try (Probe server = new Probe("server", worker);
                Probe reader = new Probe("reader", worker);
                Listener port = Listener.open(
                        new Address("127.0.0.1", 0), worker, Map.of(Hello.PEER, server.loop, Hello.HUB, server.loop))) {
            reader.open(port.address(), new Hello(Role.READER, "x", Hello.PEER));
            assertThat(reason(node.clientCredentials, port.address(), Node.CLIENT))
                    .contains("its certificate is a worker's");
        }
    }

    @Test
    void aClientsCertificateCannotPoseAsAServer() throws Exception {
        SSLContext context = node.clientCredentials.sslContext();
        try (ServerSocket server =
                context.getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            node.caller.dial(new Address("127.0.0.1", server.getLocalPort()), Node.WORKER);
            try (RawPeer impostor = new RawPeer(server.accept())) {
                assertThat(impostor.isDroppedAfter((byte) 0)).isTrue();
            }
        }
        assertThat(node.caller.next(Closed.class).reason()).contains("its certificate is a client's");
    }

    @Test
    void anotherClustersCredentialsGetAReasonThatSaysWhatToDo() throws Exception {
        assertThat(reason(Credentials.create(dir.resolve("theirs")), node.address, Node.CLIENT))
                .startsWith(Link.REFUSED)
                .contains("another cluster", "theirs", Credentials.VARIABLE);
    }

    @Test
    void aCallerThatTrustsUsButHasAForeignCertificateOrNoneIsDropped() throws Exception {
        KeyManager[] foreign = {Credentials.create(dir.resolve("theirs")).keyManager()};
        for (KeyManager[] keys : List.of(foreign, new KeyManager[0])) {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys, new TrustManager[] {node.credentials.nodeTrustManager()}, null);
            try (RawPeer peer = RawPeer.tls(node.address, context)) {
                assertThat(peer.isDroppedAfter(RawPeer.frame(Node.WORKER))).isTrue();
            }
        }
    }

    @Test
    void olderTlsAndPlainTextAreDropped() throws Exception {
        SSLSocket socket = (SSLSocket)
                node.credentials.sslContext().getSocketFactory().createSocket("127.0.0.1", node.address.port());
        socket.setEnabledProtocols(new String[] {"TLSv1.2"});
        try (RawPeer old = new RawPeer(socket);
                RawPeer plain = RawPeer.plain(node.address)) {
            assertThat(old.isDroppedAfter(RawPeer.frame(Node.WORKER))).isTrue();
            assertThat(plain.isDroppedAfter(RawPeer.frame(Node.WORKER))).isTrue();
        }
    }

    @Test
    void anotherVersionIsToldSo() throws Exception {
        byte[] hello = RawPeer.frame(Node.WORKER);
        hello[Frames.HEADER + Long.BYTES]++;
        try (RawPeer peer = RawPeer.tls(node.address, node.credentials.sslContext())) {
            peer.write(RawPeer.sealed(hello));
            assertThat(new String(peer.readFrame(), UTF_8)).contains("Use the same version");
        }
    }

    @Test
    void aBadHelloIsRefused() throws Exception {
        assertThat(reason(node.credentials, node.address, new Hello(Role.HUB, "x", 9)))
                .contains("no service 9");
        assertThat(reason(node.credentials, node.address, new Hello(Role.HUB, "x\nforged line", 0)))
                .contains("control characters");
        byte[] hello = RawPeer.frame(Node.WORKER);
        byte[] early = RawPeer.frame(new Poll(1));
        byte[] tooSoon = ByteBuffer.allocate(hello.length + early.length)
                .put(hello)
                .put(early)
                .array();
        for (byte[] bytes : List.of(tooSoon, RawPeer.frame(new Hello(Role.HUB, "x".repeat(5000), 0)))) {
            try (RawPeer peer = RawPeer.tls(node.address, node.credentials.sslContext())) {
                assertThat(peer.isDroppedAfter(bytes)).isTrue();
            }
        }
    }

    @Test
    void malformedAndOversizedFramesCloseTheirLink() throws Exception {
        byte[] corrupt = RawPeer.frame(new Poll(1));
        corrupt[corrupt.length - 1] ^= 1;
        byte[] unknown = RawPeer.frame(new Poll(1));
        unknown[Frames.HEADER] = 99;
        assertMalformed(Node.WORKER, corrupt, "checksum");
        assertMalformed(Node.WORKER, RawPeer.sealed(unknown), "tag 99");
        assertMalformed(Node.WORKER, header(Integer.MAX_VALUE), "over the limit");
        assertMalformed(Node.WORKER, header(-1), "over the limit");
        assertMalformed(Node.CLIENT, header(SocketLink.MAX_CLIENT_FRAME + 1), "over the limit");
    }

    @Test
    void idleSocketsCannotKeepACallerOutAndAreAllDropped() throws Exception {
        List<RawPeer> idle = new ArrayList<>();
        while (idle.size() < PendingHandshakes.CAPACITY + 100) {
            idle.add(RawPeer.plain(node.address));
        }
        node.caller.open(node.address, Node.WORKER);
        node.hub.next(Opened.class);
        for (RawPeer peer : idle) {
            try (peer) {
                assertThat(peer.isDroppedAfter()).isTrue();
            }
        }
    }

    @Test
    void aCrowdThatConnectsAtOnceIsAllAdmitted() throws Exception {
        int crowd = 200;
        for (int i = 0; i < crowd; i++) {
            node.caller.dial(node.address, Node.WORKER);
        }
        for (int i = 0; i < crowd; i++) {
            node.caller.next(Opened.class);
            node.hub.next(Opened.class);
        }
    }

    @Test
    void aCallerThatIsTooBusyToSpeakAtOnceIsAdmitted() throws Exception {
        try (RawPeer busy = RawPeer.tls(node.address, node.credentials.sslContext())) {
            Thread.sleep(6_000);
            busy.write(RawPeer.frame(Node.WORKER));
            assertThat(busy.readFrame()).isEmpty();
            node.hub.next(Opened.class);
        }
        node.hub.next(Closed.class);
    }

    @Test
    void aCallerDoesNotBlameTheServerForItsOwnQueueOfTasks() throws Exception {
        SocketLoop loop = node.caller.loop;
        loop.execute(() -> {
            for (int i = 0; i < 350; i++) {
                loop.execute(() -> LockSupport.parkNanos(10_000_000));
            }
            loop.connect(node.address, Node.WORKER);
        });
        node.caller.next(Opened.class);
        node.hub.next(Opened.class);
    }

    @Test
    void aServerOfAnotherKindIsNamedAsSuch() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            node.caller.dial(new Address("127.0.0.1", server.getLocalPort()), Node.WORKER);
            try (Socket socket = server.accept()) {
                socket.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(UTF_8));
                assertThat(node.caller.next(Closed.class).reason()).contains("not a Knotwork node");
            }
        }
    }

    @Test
    void aPortIsRefusedWhileTakenAndFreeOnceClosed() throws Exception {
        Listener first = Listener.open(new Address("127.0.0.1", 0), node.credentials, Map.of());
        assertThatThrownBy(() -> Listener.open(first.address(), node.credentials, Map.of()))
                .isInstanceOf(KnotworkException.class)
                .hasMessageContaining("Cannot listen on " + first.address());
        first.close();
        assertThat(reason(node.credentials, first.address(), Node.WORKER)).startsWith("cannot reach");
        Listener.open(first.address(), node.credentials, Map.of()).close();
    }

    private void assertMalformed(Hello hello, byte[] bytes, String reason) throws Exception {
        try (RawPeer peer = RawPeer.admitted(node, hello)) {
            node.hub.next(Opened.class);
            assertThat(peer.isDroppedAfter(bytes)).isTrue();
            assertThat(node.hub.next(Closed.class).reason()).contains(reason);
        }
    }

    private static byte[] header(int length) {
        return ByteBuffer.allocate(Frames.HEADER).putInt(4, length).array();
    }

    private static String reason(Credentials credentials, Address address, Hello hello) throws Exception {
        try (Probe caller = new Probe("refused", credentials)) {
            caller.dial(address, hello);
            return caller.next(Closed.class).reason();
        }
    }
}
