package dev.knotwork.protocol.peer;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Peers;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's content, whose bulk comes from other workers while this one reads a lot. It is also the endpoint that
 * serves them. Any thread may call the methods that are not an {@link Endpoint}'s.
 */
public final class PeerChunks implements ChunkStore, Endpoint {
    /** The handshakes with a group do not pay until a worker has wanted this many chunks, 16 MB, with no long break. */
    private static final int JOIN_AFTER_READS = 64;

    private static final long BREAK_NANOS = 30_000_000_000L;
    private static final long SWEEP_NANOS = 250_000_000;

    private final Loop loop;
    private final ChunkStore cluster;
    private final Supplier<Optional<Address>> port;
    private final Consumer<Peers> hub;
    private final PeerReads reads;

    /** The peers that wait for each chunk. Their windows bound it. */
    private final Map<Key, List<Link>> wanted = new HashMap<>();

    private volatile ChunkStore cache = this;

    /** Where it listens, while it is on the roster. */
    private @Nullable Address member;

    private long recentReads;
    private long lastReadAt;
    private long nextSweep;

    /**
     * @param port starts to listen for peers, unless it does already, and says where. It is empty if it cannot.
     * @param hub sends a message to the worker's hub, and is called on this loop's thread
     */
    public PeerChunks(
            Loop loop, ChunkStore cluster, String name, Supplier<Optional<Address>> port, Consumer<Peers> hub) {
        this.loop = loop;
        this.cluster = cluster;
        this.port = port;
        this.hub = hub;
        reads = new PeerReads(loop, cluster, name);
    }

    /** From now on it serves peers through this cache, whose misses come back here. */
    public void serveFrom(ChunkStore cache) {
        this.cache = cache;
    }

    /** Takes the roster from the hub. */
    public void learn(Peers roster) {
        loop.execute(() -> {
            if (member != null) {
                reads.regroup(member, roster.workers());
            }
        });
    }

    /** The worker has a new hub, which must be told if it is on the roster. */
    public void repeat() {
        loop.execute(() -> {
            if (member != null) {
                hub.accept(new Peers(List.of(member)));
            }
        });
    }

    @Override
    public CompletableFuture<Fetched> fetch(Key key, Function<byte[], CompletableFuture<Fetched>> keep) {
        CompletableFuture<Fetched> kept = new CompletableFuture<>();
        loop.execute(() -> start(key, outcome -> {
            var _ = outcome.thenCompose(keep)
                    .handle((chunk, failure) ->
                            failure == null ? kept.complete(chunk) : kept.completeExceptionally(failure));
        }));
        return kept;
    }

    @Override
    public CompletableFuture<byte[]> read(Key key) {
        return cluster.read(key);
    }

    @Override
    public CompletableFuture<Boolean> has(Key key) {
        return cluster.has(key);
    }

    @Override
    public CompletableFuture<?> write(Key key, byte[] chunk) {
        return cluster.write(key, chunk);
    }

    private void start(Key key, Consumer<CompletableFuture<byte[]>> reader) {
        lastReadAt = loop.now();
        if (++recentReads == JOIN_AFTER_READS) {
            member = port.get().orElse(null);
            repeat();
        }
        reads.read(key, wanted.containsKey(key), reader);
    }

    @Override
    public void opened(Link link) {
        reads.opened(link);
    }

    @Override
    public void received(Link link, Message message) {
        switch (message) {
            case KeyMessage.Watch watch -> serve(link, watch.key());
            case KeyMessage.Saved saved -> reads.received(link, saved);
            default -> link.close();
        }
    }

    /** A failure is not passed on. The peer has long since turned to its own hub, and learns of it there. */
    private void serve(Link peer, Key key) {
        List<Link> waiting = wanted.computeIfAbsent(key, _ -> new ArrayList<>());
        waiting.add(peer);
        if (waiting.size() == 1) {
            var _ = cache.fetch(key)
                    .thenCompose(fetched -> bytesOf(key, fetched))
                    .whenCompleteAsync(
                            (chunk, failure) -> {
                                wanted.remove(key);
                                if (failure == null) {
                                    waiting.forEach(link -> link.send(new KeyMessage.Saved(key, chunk), 0));
                                }
                            },
                            loop);
        }
    }

    private CompletableFuture<byte[]> bytesOf(Key key, Fetched fetched) {
        byte[] chunk = fetched.bytes(byte[]::new);
        return chunk == null ? cache.read(key) : CompletableFuture.completedFuture(chunk);
    }

    @Override
    public void closed(Link link, String reason) {
        reads.closed(link);
    }

    @Override
    public long tick(long now) {
        if (now >= nextSweep) {
            nextSweep = now + SWEEP_NANOS;
            reads.expire(now);
            if (now - lastReadAt >= BREAK_NANOS) {
                leave();
            }
        }
        return nextSweep;
    }

    private void leave() {
        recentReads = 0;
        if (member != null) {
            reads.regroup(member, List.of());
            member = null;
            hub.accept(new Peers(List.of()));
        }
    }
}
