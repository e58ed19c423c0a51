package dev.knotwork.worker.call;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache of large chunks outside the heap. In the heap, the collector would copy each into memory that has never been
 * touched, with all threads stopped, which took a second or two for each gigabyte. Memory is taken as needed, a chunk's
 * worth at a time, and is then used again and again. Any thread may call it.
 */
final class OffHeapChunks {
    /** Its lock keeps it from being filled again while it is read. */
    private static final class Cell {
        private final MemorySegment memory = Arena.global().allocate(ChunkStore.MAX_BYTES);
        private @Nullable Key key;
        private int length;

        synchronized void fill(Key newKey, byte[] chunk) {
            key = newKey;
            length = chunk.length;
            MemorySegment.copy(chunk, 0, memory, JAVA_BYTE, 0, length);
        }

        synchronized byte @Nullable [] copy(Key wanted, IntFunction<byte[]> arrays) {
            if (!wanted.equals(key)) {
                return null;
            }
            byte[] chunk = arrays.apply(length);
            MemorySegment.copy(memory, JAVA_BYTE, 0, chunk, 0, length);
            return chunk;
        }
    }

    private final Queue<Cell> free = new ConcurrentLinkedQueue<>();
    private final Cache<Key, Cell> cells;

    OffHeapChunks(long bytes) {
        cells = Caffeine.newBuilder()
                .maximumSize(bytes / ChunkStore.MAX_BYTES)
                .executor(Runnable::run)
                .removalListener((Key _, Cell cell, RemovalCause _) -> free.add(cell))
                .build();
    }

    /** Whether it has a chunk. This does not count as a use. */
    boolean has(Key key) {
        return cells.asMap().containsKey(key);
    }

    /** Keeps a chunk that is known to match its key. New memory can take a millisecond to touch. */
    void put(Key key, byte[] chunk) {
        if (!has(key)) {
            Cell cell = free.poll();
            cell = cell == null ? new Cell() : cell;
            // A free cell keeps its key, and the caller's own object would then hold the name at every census.
            cell.fill(new Key(key.high(), key.low()), chunk);
            cells.put(key, cell);
        }
    }

    /**
     * A copy of a chunk, or null if it is not here.
     *
     * @param arrays gives an array of the length asked for
     */
    byte @Nullable [] copy(Key key, IntFunction<byte[]> arrays) {
        Cell cell = cells.getIfPresent(key);
        return cell == null ? null : cell.copy(key, arrays);
    }

    void clear() {
        cells.invalidateAll();
    }
}
