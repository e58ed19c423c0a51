package dev.knotwork.cli.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.Peers;
import dev.knotwork.protocol.peer.PeerChunks;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two workers' ports on real sockets, with a map in place of the cluster. */
class PeerPortTest {
    private static final List<Address> LOCAL = List.of(new Address("127.0.0.1", 7400));

    private final Map<Key, byte[]> stored = new ConcurrentHashMap<>();
    private final List<Address> roster = new CopyOnWriteArrayList<>();
    private Credentials credentials;

    private final class Member implements ChunkStore {
        final AtomicInteger readFromHub = new AtomicInteger();
        final PeerChunks chunks;

        Member(int firstPort) {
            PeerPort port = requireNonNull(PeerPort.of(firstPort, credentials, LOCAL));
            chunks = port.start(
                    loop -> new PeerChunks(loop, this, "worker", port::listen, news -> roster.addAll(news.workers())));
        }

        void readNewChunks(int count) {
            for (int i = 0; i < count; i++) {
                byte[] chunk = ByteBuffer.allocate(1024).putInt(stored.size()).array();
                stored.put(Key.ofContent(chunk), chunk);
                assertThat(chunks.fetch(Key.ofContent(chunk)).join().bytes(byte[]::new))
                        .isEqualTo(chunk);
            }
        }

        @Override
        public CompletableFuture<byte[]> read(Key key) {
            readFromHub.incrementAndGet();
            return CompletableFuture.completedFuture(stored.get(key));
        }

        @Override
        public CompletableFuture<Boolean> has(Key key) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<?> write(Key key, byte[] chunk) {
            throw new UnsupportedOperationException();
        }
    }

    @BeforeEach
    void makeCredentials(@TempDir Path dir) {
        credentials = Credentials.create(dir);
    }

    @Test
    void workersOnOneMachineTakeFreePortsAndServeEachOther() throws IOException {
        try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Member reader = new Member(taken.getLocalPort());
            Member home = new Member(taken.getLocalPort());
            reader.readNewChunks(64);
            home.readNewChunks(64);
            assertThat(roster)
                    .hasSize(2)
                    .doesNotHaveDuplicates()
                    .allMatch(address -> address.host().equals("127.0.0.1"));

            reader.chunks.learn(new Peers(roster));
            await().atMost(Duration.ofMinutes(2)).until(() -> {
                reader.readNewChunks(8);
                return home.readFromHub.get() > 64;
            });
        }
    }

    @Test
    void onlyAClusterOfSeveralMachinesSharesByDefault() {
        List<Address> spread = List.of(LOCAL.getFirst(), new Address("192.0.2.1", 7400));
        assertThat(PeerPort.of(null, credentials, LOCAL)).isNull();
        assertThat(PeerPort.of(null, credentials, spread)).isNotNull();
        assertThat(PeerPort.of(0, credentials, spread)).isNull();
    }
}
