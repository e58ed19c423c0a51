package dev.knotwork.worker.call;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.content.Seal;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The cluster's content, with the chunks that this worker has read or written of late kept in memory. */
final class CachedChunks implements ChunkStore {
    private final ChunkStore cluster;
    private final Cache<Key, byte[]> durable = Caffeine.newBuilder()
            .maximumWeight(Heap.CHUNK_CACHE_BYTES)
            .softValues()
            .weigher((Key _, byte[] chunk) -> 100 + chunk.length)
            .executor(Runnable::run)
            .build();
    private final Runnable release = durable::invalidateAll;

    CachedChunks(ChunkStore cluster) {
        this.cluster = cluster;
        HeldNames.onRelease(release);
    }

    @Override
    public CompletableFuture<byte[]> read(Key key) {
        return read(key, cluster::read);
    }

    @Override
    public CompletableFuture<byte[]> readBulk(Key key) {
        return read(key, cluster::readBulk);
    }

    private CompletableFuture<byte[]> read(Key key, java.util.function.Function<Key, CompletableFuture<byte[]>> fetch) {
        HeldNames.hold(key);
        byte[] chunk = durable.getIfPresent(key);
        if (chunk != null) {
            return CompletableFuture.completedFuture(chunk);
        }
        // Ref.get reads with no call in between, so this is the only place to see a function catch its failure.
        UserStrand reader = UserStrand.current();
        return fetch.apply(key).whenComplete((read, failure) -> {
            if (failure == null) {
                durable.put(key, read);
            } else if (reader != null) {
                reader.inherited(failure.getCause() == null ? failure : failure.getCause());
            }
        });
    }

    @Override
    public CompletableFuture<Boolean> has(Key key) {
        HeldNames.hold(key);
        return durable.getIfPresent(key) != null ? CompletableFuture.completedFuture(true) : cluster.has(key);
    }

    @Override
    public CompletableFuture<?> write(Key key, byte[] chunk) {
        HeldNames.hold(key);
        if (durable.getIfPresent(key) != null) {
            return CompletableFuture.completedFuture(chunk);
        }
        return cluster.write(key, chunk).thenRun(() -> durable.put(key, chunk));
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
    public void fetchFailed(Throwable failure) {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.tainted(failure);
        }
    }
}
