package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Chunks;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Peers;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.protocol.peer.PeerChunks;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Workers that read much content get most of it from each other, and never depend on each other. */
class PeerChunksScenarioTest extends Scenario {
    private static final int WORKERS = 12;
    private static final int CHUNKS = 600;

    private final List<Reader> readers = new ArrayList<>();
    private Probe writer;
    private int written;

    /** A worker's link to its hub, its peers' loop, and the cache above both. */
    private final class Reader implements Endpoint, ChunkStore {
        final Address address = new Address("w" + readers.size(), 1);
        final Uplink uplink;
        final Chunks chunks;
        final Network.Node peerNode;
        final PeerChunks peers;
        final Map<Key, byte[]> cached = new HashMap<>();
        List<Address> roster = List.of();
        boolean listened;
        int fromHub;

        /** What it does to a chunk on the way to a peer. */
        UnaryOperator<CompletableFuture<byte[]>> serving = UnaryOperator.identity();

        Reader(Loop loop) {
            Hello hello = new Hello(Hello.Role.WORKER, address.host(), Hello.HUB);
            uplink = new Uplink(loop, hello, List.of(hub(readers.size() % 2)), 1);
            chunks = new Chunks(loop, uplink);
            peerNode = network.listen(
                    address,
                    Hello.PEER,
                    own -> new PeerChunks(own, chunks, address.host(), this::listen, news -> uplink.send(news, 0)));
            peers = (PeerChunks) peerNode.endpoint;
            peers.serveFrom(this);
        }

        private Optional<Address> listen() {
            listened = true;
            return Optional.of(address);
        }

        @Override
        public CompletableFuture<byte[]> read(Key key) {
            return cached.containsKey(key)
                    ? CompletableFuture.completedFuture(cached.get(key))
                    : peers.fetch(key)
                            .thenApply(fetched -> fetched.bytes(byte[]::new))
                            .whenComplete((chunk, _) -> cached.computeIfAbsent(key, _ -> chunk));
        }

        @Override
        public CompletableFuture<Fetched> fetch(Key key) {
            return serving.apply(read(key)).thenApply(chunk -> _ -> chunk);
        }

        @Override
        public CompletableFuture<Boolean> has(Key key) {
            return peers.has(key);
        }

        @Override
        public CompletableFuture<?> write(Key key, byte[] chunk) {
            return peers.write(key, chunk);
        }

        @Override
        public void opened(Link link) {
            uplink.opened();
            chunks.repeat();
            peers.repeat();
        }

        @Override
        public void received(Link link, Message message) {
            if (message instanceof Peers all) {
                roster = all.workers();
                peers.learn(all);
            } else if (message instanceof KeyMessage about) {
                fromHub += about instanceof KeyMessage.Saved ? 1 : 0;
                chunks.received(about);
            }
        }

        @Override
        public void closed(Link link, String reason) {
            uplink.closed();
        }

        @Override
        public long tick(long now) {
            uplink.tick(now);
            chunks.expire(now);
            return now + 100 * Network.MILLI;
        }
    }

    @BeforeEach
    void readEnoughToJoin() {
        startHubs(2);
        writer = worker(0);
        for (int i = 0; i < WORKERS; i++) {
            readers.add((Reader) network.start(Reader::new).endpoint);
        }
        network.run(100);
        readWithin(100, readers, write(32));
        assertThat(readers).noneMatch(reader -> reader.listened);
        readWithin(400, readers, write(32));
        assertThat(readers).allMatch(reader -> reader.roster.size() == WORKERS);
    }

    @Test
    void hubsSendEachChunkAboutOnce() {
        assertThat(copiesFromHubs()).isBetween(1.0, 2.0);
    }

    @Test
    void theRosterOutlastsAnElection() {
        elect(1);
        network.run(1500);
        assertThat(readers).allMatch(reader -> reader.roster.size() == WORKERS);
        assertThat(copiesFromHubs()).isLessThan(2);
    }

    @Test
    void workersLeaveAfterABreakAndJoinAgain() {
        Reader busy = readers.getFirst();
        network.run(20_000);
        readWithin(100, List.of(busy), write(1));
        network.run(29_000);
        assertThat(busy.roster).hasSizeLessThanOrEqualTo(2).contains(busy.address);

        readWithin(400, readers, write(64));
        assertThat(copiesFromHubs()).isLessThan(2);
    }

    @Test
    void aFirewallBetweenWorkersDelaysNothing() {
        network.cut = hello -> hello.service() == Hello.PEER;
        assertThat(copiesFromHubs()).isEqualTo(WORKERS);
    }

    @Test
    void peersThatDieOrHangOnlyDelayARead() {
        Reader dying = readers.removeLast();
        readers.getFirst().serving = _ -> new CompletableFuture<>();
        network.after(10 * Network.MILLI, dying.peerNode::kill);
        readWithin(3400, readers, write(CHUNKS));
        readWithin(200, readers, write(CHUNKS));
    }

    @Test
    void theHubMakesUpForASlowPeer() {
        readers.getFirst().serving = chunk -> {
            CompletableFuture<Boolean> late = new CompletableFuture<>();
            network.after(500 * Network.MILLI, () -> late.complete(true));
            return late.thenCompose(_ -> chunk);
        };
        readWithin(700, readers, write(CHUNKS));
    }

    @Test
    void wrongBytesFromAPeerAreNeverHandedOn() {
        readers.getFirst().serving = _ -> CompletableFuture.completedFuture(new byte[] {1});
        readWithin(200, readers, write(CHUNKS));
    }

    @Test
    void workersThatDisagreeOnHomesDoNotWaitForEachOther() {
        Reader first = readers.get(0);
        Reader second = readers.get(1);
        // Each takes the other for the home of most chunks, as one that knows it by many addresses would.
        first.peers.learn(aliasesOf(second));
        second.peers.learn(aliasesOf(first));
        readWithin(200, List.of(first, second), write(CHUNKS));
    }

    @Test
    void missingChunksFailAndDoNotHoldUpOthers() {
        List<CompletableFuture<byte[]>> missing = IntStream.range(0, 64)
                .mapToObj(i -> readers.getFirst().read(key(-1 - i)))
                .toList();
        readWithin(10_000, readers, write(CHUNKS));
        network.run(35_000);
        assertThat(missing).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    private Peers aliasesOf(Reader reader) {
        List<Address> aliases = IntStream.range(2, 10)
                .mapToObj(port -> new Address(reader.address.host(), port))
                .toList();
        aliases.forEach(alias -> network.alias(alias, Hello.PEER, reader.peerNode));
        return new Peers(aliases);
    }

    /** How often the hubs send each new chunk, when every worker reads all. */
    private double copiesFromHubs() {
        readers.forEach(reader -> reader.fromHub = 0);
        readWithin(200, readers, write(CHUNKS));
        return readers.stream().mapToInt(reader -> reader.fromHub).sum() / (double) CHUNKS;
    }

    private List<Key> write(int count) {
        List<KeyMessage.Commit> commits = IntStream.range(0, count)
                .mapToObj(_ -> ByteBuffer.allocate(64).putInt(written++).array())
                .map(chunk -> new KeyMessage.Commit(Key.ofContent(chunk), chunk))
                .toList();
        say(writer, commits.toArray(Message[]::new));
        return commits.stream().map(KeyMessage.Commit::key).toList();
    }

    private void readWithin(long millis, List<Reader> who, List<Key> keys) {
        List<List<CompletableFuture<byte[]>>> reads = who.stream()
                .map(reader -> keys.stream().map(reader::read).toList())
                .toList();
        network.run(millis);
        for (List<CompletableFuture<byte[]>> own : reads) {
            assertThat(own.stream().map(read -> Key.ofContent(read.resultNow())).toList())
                    .isEqualTo(keys);
        }
    }
}
