package dev.knotwork.worker.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A worker's cache of content, with its large chunks outside the heap. */
class CachedChunksTest implements ChunkStore {
    private final Map<Key, byte[]> stored = new ConcurrentHashMap<>();
    private final AtomicInteger reads = new AtomicInteger();

    @Override
    public CompletableFuture<byte[]> read(Key key) {
        reads.incrementAndGet();
        return CompletableFuture.completedFuture(stored.get(key).clone());
    }

    @Override
    public CompletableFuture<Boolean> has(Key key) {
        return CompletableFuture.completedFuture(stored.containsKey(key));
    }

    @Override
    public CompletableFuture<?> write(Key key, byte[] chunk) {
        stored.put(key, chunk);
        return CompletableFuture.completedFuture(true);
    }

    @Test
    void whatWasReadOrWrittenIsNotFetchedAgain() {
        ChunkStore cached = withRoomFor(64);
        Key theirs = Content.write(this, new ByteArrayInputStream(value(1)));
        Key ours = Content.write(cached, new ByteArrayInputStream(value(2)));
        assertThat(readAll(cached, theirs)).isEqualTo(value(1));
        reads.set(0);
        assertThat(readAll(cached, theirs)).isEqualTo(value(1));
        assertThat(readAll(cached, ours)).isEqualTo(value(2));
        assertThat(reads).hasValue(0);
    }

    @Test
    void readersGetTheirOwnBytesWhileEachOtherTakeTheMemory() {
        ChunkStore cached = withRoomFor(3);
        List<byte[]> values =
                IntStream.range(0, 8).mapToObj(CachedChunksTest::value).toList();
        List<Key> keys = values.stream()
                .map(value -> Content.write(this, new ByteArrayInputStream(value)))
                .toList();
        IntStream.range(0, 200).parallel().map(i -> i % keys.size()).forEach(i -> {
            assertThat(Content.keyOf(new ByteArrayInputStream(readAll(cached, keys.get(i)))))
                    .isEqualTo(keys.get(i));
        });
    }

    @Test
    void aDamagedChunkIsRefusedAndNotKept() {
        ChunkStore cached = withRoomFor(64);
        Key key = Content.write(this, new ByteArrayInputStream(value(1)));
        byte[] chunk = stored.get(Content.manifest(this, key).chunks().get(1));
        chunk[7]++;
        assertThatThrownBy(() -> readAll(cached, key)).hasMessageContaining("damaged");
        chunk[7]--;
        assertThat(readAll(cached, key)).isEqualTo(value(1));
    }

    private ChunkStore withRoomFor(int chunks) {
        return new CachedChunks(this, new OffHeapChunks((long) chunks * MAX_BYTES));
    }

    /** Four whole chunks, and a shorter one that is large or small by turns. */
    private static byte[] value(int seed) {
        byte[] bytes = new byte[4 * MAX_BYTES + (seed % 2 == 0 ? 50_000 : 200_000)];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    private static byte[] readAll(ChunkStore store, Key key) {
        try (InputStream in = Content.read(store, key)) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
