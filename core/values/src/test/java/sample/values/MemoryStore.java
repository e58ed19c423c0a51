package sample.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Chunks in a map, with counts of what was asked. */
final class MemoryStore implements ChunkStore {
    final Map<Key, byte[]> chunks = new ConcurrentHashMap<>();
    final AtomicInteger reads = new AtomicInteger();
    final AtomicInteger questions = new AtomicInteger();
    final AtomicInteger writes = new AtomicInteger();
    final AtomicInteger failedFetches = new AtomicInteger();
    volatile boolean down;

    /** Writes end with it. */
    volatile CompletableFuture<?> synced = CompletableFuture.completedFuture(null);

    @Override
    public CompletableFuture<byte[]> read(Key key) {
        reads.incrementAndGet();
        return down || !chunks.containsKey(key) ? failed() : CompletableFuture.completedFuture(chunks.get(key));
    }

    @Override
    public CompletableFuture<Boolean> has(Key key) {
        questions.incrementAndGet();
        return CompletableFuture.completedFuture(chunks.containsKey(key));
    }

    @Override
    public CompletableFuture<?> write(Key key, byte[] chunk) {
        assertThat(chunk.length).isLessThanOrEqualTo(MAX_BYTES);
        if (down) {
            return failed();
        }
        writes.incrementAndGet();
        chunks.put(key, chunk);
        return synced.copy();
    }

    @Override
    public void fetchFailed(Throwable failure) {
        failedFetches.incrementAndGet();
    }

    private static <T> CompletableFuture<T> failed() {
        return CompletableFuture.failedFuture(new KnotworkException("the store is down"));
    }
}
