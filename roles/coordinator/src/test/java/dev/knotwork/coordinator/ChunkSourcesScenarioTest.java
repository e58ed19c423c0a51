package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.hub.Hub;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Chunks;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker that reads much content gets some from the coordinators' built-in hubs, and never depends on them. */
class ChunkSourcesScenarioTest extends Scenario {
    private static final int CHUNKS = 64;

    private final List<Key> keys = new ArrayList<>();
    private final List<Network.Node> builtIn = new ArrayList<>();
    private Reader reader;

    private static final class Reader implements Endpoint {
        final Uplink uplink;
        final Chunks chunks;
        final Set<Link> sources = new HashSet<>();
        int fromSources;

        Reader(Loop loop) {
            uplink = new Uplink(loop, new Hello(Hello.Role.WORKER, "reader", Hello.HUB), List.of(hub(0)), 1);
            chunks = new Chunks(loop, uplink);
        }

        @Override
        public void opened(Link link) {
            if (link.hello().role() == Hello.Role.READER) {
                sources.add(link);
                chunks.sourceOpened(link);
            } else {
                uplink.opened();
            }
        }

        @Override
        public void received(Link link, Message message) {
            if (sources.contains(link)) {
                fromSources += message instanceof KeyMessage.Saved ? 1 : 0;
                chunks.fromSource(message);
            } else if (message instanceof NodeMessage.Directory directory) {
                chunks.learn(directory);
            } else if (message instanceof KeyMessage about) {
                chunks.received(about);
            }
        }

        @Override
        public void closed(Link link, String reason) {
            sources.remove(link);
            chunks.sourceClosed(link);
        }

        @Override
        public long tick(long now) {
            uplink.tick(now);
            chunks.expire(now);
            return now + 100_000_000;
        }
    }

    @BeforeEach
    void readEnoughToSpread() {
        for (Address address : COORDINATORS) {
            HubConfig config = new HubConfig(address.host(), address, COORDINATORS, false);
            builtIn.add(network.listen(address, Hello.HUB, loop -> new Hub(loop, config)));
        }
        startHubs(1);
        Probe writer = worker(0);
        for (int i = 0; i < CHUNKS; i++) {
            byte[] chunk = new byte[ChunkStore.MAX_BYTES];
            Arrays.fill(chunk, (byte) i);
            keys.add(Key.ofContent(chunk));
            say(writer, new KeyMessage.Commit(keys.getLast(), chunk));
        }
        reader = (Reader) network.start(Reader::new).endpoint;
        network.run(100);
        readAllWithin(100);
        readAllWithin(100);
        assertThat(reader.sources).isEmpty();
        readAllWithin(100);
    }

    @Test
    void everySourceServesSomeAndIsLeftAfterABreak() {
        readAllWithin(100);
        assertThat(reader.sources).hasSize(COORDINATORS.size());
        assertThat(reader.fromSources).isBetween(COORDINATORS.size(), CHUNKS - 1);

        network.run(31_000);
        assertThat(reader.sources).isEmpty();
        readAllWithin(100);
    }

    @Test
    void sourcesThatDieOrFallSilentOnlyDelayARead() {
        builtIn.get(0).mute();
        List<CompletableFuture<byte[]>> reads = readAll();
        builtIn.get(1).kill();
        network.run(3300);
        check(reads);
        readAllWithin(100);
    }

    @Test
    void missingChunksFailAndDoNotHoldUpOthers() {
        List<CompletableFuture<byte[]>> missing = new ArrayList<>();
        for (int i = 0; i < 16; i++) {
            missing.add(reader.chunks.read(key(i)));
        }
        readAllWithin(3300);
        network.run(31_000);
        assertThat(missing).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    private void readAllWithin(long millis) {
        List<CompletableFuture<byte[]>> reads = readAll();
        network.run(millis);
        check(reads);
    }

    private List<CompletableFuture<byte[]>> readAll() {
        return keys.stream().map(reader.chunks::read).toList();
    }

    private void check(List<CompletableFuture<byte[]>> reads) {
        assertThat(reads.stream().map(read -> Key.ofContent(read.resultNow()))).containsExactlyElementsOf(keys);
    }
}
