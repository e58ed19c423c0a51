package dev.knotwork.worker.call;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.values.Key;
import dev.knotwork.values.Pinned;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.content.Seal;
import dev.knotwork.worker.restart.Restart;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The cluster's content, with the chunks that this worker has read or written of late kept in memory. */
final class CachedChunks implements ChunkStore {
    /** Outside the heap every chunk takes the room of the largest. */
    private static final int LEAST_BULK_BYTES = MAX_BYTES / 2;

    private static final int COPIERS = 3;

    private final ChunkStore cluster;
    private final Cache<Key, byte[]> durable = Caffeine.newBuilder()
            .maximumWeight(Heap.CHUNK_CACHE_BYTES)
            .weigher((Key _, byte[] chunk) -> 100 + chunk.length)
            .executor(Runnable::run)
            .build();
    /** Where large chunks go instead, unless it would be the smaller cache of the two. */
    private final @Nullable OffHeapChunks bulk;

    /** Fills {@link #bulk}, which would hold up a loop. */
    private final ThreadPoolExecutor copiers = new ThreadPoolExecutor(
            COPIERS,
            COPIERS,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Restart.essential("chunk-copier").factory());

    private final Runnable release = this::clear;

    CachedChunks(ChunkStore cluster) {
        this(cluster, Heap.BULK_CACHE_BYTES > Heap.CHUNK_CACHE_BYTES ? new OffHeapChunks(Heap.BULK_CACHE_BYTES) : null);
    }

    CachedChunks(ChunkStore cluster, @Nullable OffHeapChunks bulk) {
        this.cluster = cluster;
        this.bulk = bulk;
        if (bulk != null) {
            // A thread that was started from a program's code would inherit its class loader.
            copiers.prestartAllCoreThreads();
        }
        HeldNames.onRelease(release);
    }

    /** Even a read may tidy the cache, under a lock that the scheduler's thread can wait for. */
    private byte @Nullable [] cached(Key key) {
        Pinned.begin();
        try {
            return durable.getIfPresent(key);
        } finally {
            Pinned.end();
        }
    }

    private void clear() {
        Pinned.run(durable::invalidateAll);
        if (bulk != null) {
            bulk.clear();
        }
    }

    @Override
    public CompletableFuture<byte[]> read(Key key) {
        HeldNames.hold(key);
        byte[] chunk = cached(key);
        chunk = chunk == null && bulk != null ? bulk.copy(key, byte[]::new) : chunk;
        return chunk != null
                ? CompletableFuture.completedFuture(chunk)
                : watched(cluster.read(key).thenCompose(read -> keep(key, read).thenApply(_ -> read)));
    }

    @Override
    public CompletableFuture<Fetched> fetch(Key key) {
        HeldNames.hold(key);
        if (bulk != null && bulk.has(key)) {
            return CompletableFuture.completedFuture(buffers -> bulk.copy(key, buffers));
        }
        byte[] chunk = cached(key);
        return chunk != null
                ? CompletableFuture.completedFuture(Fetched.of(key, chunk))
                : watched(cluster.fetch(key, read -> keep(key, read)));
    }

    /** Ref.get reads with no call in between, so this is the only place to see a function catch its failure. */
    private static <T> CompletableFuture<T> watched(CompletableFuture<T> read) {
        UserStrand reader = UserStrand.current();
        return read.whenComplete((_, failure) -> {
            if (failure != null && reader != null) {
                reader.inherited(failure.getCause() == null ? failure : failure.getCause());
            }
        });
    }

    private CompletableFuture<Fetched> keep(Key key, byte[] chunk) {
        if (bulk == null || chunk.length < LEAST_BULK_BYTES) {
            Pinned.run(() -> durable.put(key, chunk));
            return CompletableFuture.completedFuture(Fetched.of(key, chunk));
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    // It is checked once, here, and not at each copy. One that fails is left to its reader to refuse.
                    if (!Content.matches(key, chunk)) {
                        return Fetched.of(key, chunk);
                    }
                    bulk.put(key, chunk);
                    return buffers -> bulk.copy(key, buffers);
                },
                copy -> Pinned.run(() -> copiers.execute(copy)));
    }

    private boolean isCached(Key key) {
        HeldNames.hold(key);
        return cached(key) != null || (bulk != null && bulk.has(key));
    }

    @Override
    public CompletableFuture<Boolean> has(Key key) {
        return isCached(key) ? CompletableFuture.completedFuture(true) : cluster.has(key);
    }

    @Override
    public CompletableFuture<?> write(Key key, byte[] chunk) {
        return isCached(key)
                ? CompletableFuture.completedFuture(chunk)
                : cluster.write(key, chunk).thenCompose(_ -> keep(key, chunk));
    }

    @Override
    public LongConsumer meter() {
        UserStrand strand = UserStrand.current();
        return strand == null ? _ -> {} : strand.lane.record::countContent;
    }

    @Override
    public boolean protect(@Nullable Object content) {
        Guard.share(content);
        return Guard.isInstalled();
    }

    @Override
    public boolean watch(Seal seal) {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.frame.watch(seal);
        }
        return strand != null;
    }

    @Override
    public void delivering() {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.awaitRoomIfBlocked();
        }
    }

    @Override
    public void fetchFailed(Throwable failure) {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.tainted(failure);
        }
    }
}
