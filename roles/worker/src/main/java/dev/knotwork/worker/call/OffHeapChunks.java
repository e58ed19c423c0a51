package dev.knotwork.worker.call;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.knotwork.values.Key;
import dev.knotwork.values.Pinned;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.values.content.ChunkStore;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.StampedLock;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache of large chunks outside the heap. In the heap, the collector would copy each into memory that has never been
 * touched, with all threads stopped, which took seconds for each gigabyte. Memory is taken as needed, a chunk's worth at a
 * time, and is then used again and again. Any thread may call it.
 *
 * <p>A new chunk always gets in, in place of one that has not been read since the clock's hand last passed. Caffeine would
 * turn it away in favour of the last run's popular chunks. A reader takes no lock, since a strand that waits for one goes to
 * the back of the queue for a slot, holding the array that it was filling.
 */
final class OffHeapChunks {
    private static final class Cell {
        final StampedLock lock = new StampedLock();
        MemorySegment memory = MemorySegment.NULL;

        @Nullable
        Key key;

        int length;
        volatile boolean wasRead;
    }

    private final long mostCells;
    private final Map<Key, Cell> byKey = new PinnedMap<>();
    private final List<Cell> cells = new ArrayList<>();

    /** How many of the cells have been given out since it was last cleared. */
    private int used;

    private int hand;

    OffHeapChunks(long bytes) {
        mostCells = bytes / ChunkStore.MAX_BYTES;
    }

    boolean has(Key key) {
        return byKey.containsKey(key);
    }

    /** Keeps a chunk that is known to match its key. New memory can take a millisecond to touch. */
    void put(Key key, byte[] chunk) {
        if (has(key)) {
            return;
        }
        Cell cell = nextCell();
        long stamp = cell.lock.writeLock();
        try {
            if (cell.key != null) {
                byKey.remove(cell.key, cell);
            } else {
                cell.memory = Arena.global().allocate(ChunkStore.MAX_BYTES);
            }
            // A copy, since the caller's own object would hold the name at every census, however long unused.
            cell.key = new Key(key.high(), key.low());
            cell.length = chunk.length;
            cell.wasRead = true;
            MemorySegment.copy(chunk, 0, cell.memory, JAVA_BYTE, 0, chunk.length);
            byKey.put(key, cell);
        } finally {
            cell.lock.unlockWrite(stamp);
        }
    }

    private Cell nextCell() {
        return Pinned.get(this, () -> {
            if (used < mostCells) {
                if (used == cells.size()) {
                    cells.add(new Cell());
                }
                return cells.get(used++);
            }
            for (int passed = 0; ; passed++) {
                Cell cell = cells.get(hand);
                hand = (hand + 1) % used;
                if (!cell.wasRead || passed == used) {
                    return cell;
                }
                cell.wasRead = false;
            }
        });
    }

    /**
     * A copy of a chunk, or null if it is not here.
     *
     * @param arrays gives an array of the length asked for
     */
    byte @Nullable [] copy(Key key, IntFunction<byte[]> arrays) {
        Cell cell = byKey.get(key);
        if (cell == null) {
            return null;
        }
        long stamp = cell.lock.tryOptimisticRead();
        MemorySegment memory = cell.memory;
        int length = cell.length;
        if (!key.equals(cell.key) || !cell.lock.validate(stamp)) {
            return null;
        }
        cell.wasRead = true;
        byte[] chunk = arrays.apply(length);
        MemorySegment.copy(memory, JAVA_BYTE, 0, chunk, 0, length);
        return cell.lock.validate(stamp) ? chunk : null;
    }

    void clear() {
        Pinned.run(this, () -> {
            byKey.clear();
            used = 0;
            hand = 0;
        });
    }
}
