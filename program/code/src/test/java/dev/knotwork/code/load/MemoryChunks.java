package dev.knotwork.code.load;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

final class MemoryChunks implements ChunkStore {
    private final Map<Key, byte[]> chunks = new ConcurrentHashMap<>();

    long bytes() {
        return chunks.values().stream().mapToLong(chunk -> chunk.length).sum();
    }

    @Override
    public CompletableFuture<byte[]> read(Key key) {
        return CompletableFuture.completedFuture(chunks.get(key));
    }

    @Override
    public CompletableFuture<Boolean> has(Key key) {
        return CompletableFuture.completedFuture(chunks.containsKey(key));
    }

    @Override
    public CompletableFuture<?> write(Key key, byte[] chunk) {
        return CompletableFuture.completedFuture(chunks.put(key, chunk));
    }
}
