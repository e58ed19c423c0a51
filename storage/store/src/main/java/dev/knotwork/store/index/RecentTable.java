package dev.knotwork.store.index;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.knotwork.store.base.Hashes;
import dev.knotwork.store.base.HugePages;
import dev.knotwork.store.base.Limits;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * The newest part of the index: a table from hash to log position, outside the heap, with one writer and any number of
 * readers. Slots are probed in a line and chosen by the hash's top bits, so the table is always nearly sorted.
 */
final class RecentTable implements AutoCloseable {
    private static final int SLOT_BYTES = 2 * Long.BYTES;
    private static final VarHandle LONG = JAVA_LONG.varHandle();

    /** It is in no partition. */
    private static final long EMPTY = -1;

    private final Arena arena = Arena.ofShared();
    private final int capacity;
    private final long slots;

    /** Each slot has the complement of a hash, so that zeroed memory is empty, and then a position. */
    private final MemorySegment memory;

    private long start;
    private int count;

    RecentTable(int capacity, long start) {
        this.capacity = capacity;
        this.start = start;
        slots = (long) capacity * Limits.TABLE_BYTES_PER_KEY / SLOT_BYTES + 1;
        memory = HugePages.allocate(arena, slots * SLOT_BYTES);
    }

    int capacity() {
        return capacity;
    }

    int count() {
        return count;
    }

    /** The log position from which it indexes. */
    long start() {
        return start;
    }

    void add(long hash, long position) {
        long slot = Hashes.scale(hash, slots);
        while (hashAt(slot) != EMPTY) {
            slot = next(slot);
        }
        put(slot, hash, position);
    }

    /** Adds it unless another entry has its hash. */
    boolean addIfUnknown(long hash, long position) {
        long slot = Hashes.scale(hash, slots);
        for (long found = hashAt(slot); found != EMPTY; found = hashAt(slot)) {
            if (found == hash) {
                return false;
            }
            slot = next(slot);
        }
        put(slot, hash, position);
        return true;
    }

    private void put(long slot, long hash, long position) {
        memory.set(JAVA_LONG, slot * SLOT_BYTES + Long.BYTES, position);
        LONG.setRelease(memory, slot * SLOT_BYTES, ~hash);
        count++;
    }

    long[] positions(long hash) {
        long[] positions = Positions.NONE;
        long slot = Hashes.scale(hash, slots);
        for (long found = hashAt(slot); found != EMPTY; found = hashAt(slot)) {
            if (found == hash) {
                positions = Positions.plus(positions, positionAt(slot));
            }
            slot = next(slot);
        }
        return positions;
    }

    /** One of the hash's positions, or -1 if it has none. */
    long anyPosition(long hash) {
        long slot = Hashes.scale(hash, slots);
        for (long found = hashAt(slot); found != EMPTY; found = hashAt(slot)) {
            if (found == hash) {
                return positionAt(slot);
            }
            slot = next(slot);
        }
        return -1;
    }

    /** Reads the first and third slot of each search, which may lie in different cache lines. */
    long prefetch(long[] hashes, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            long slot = Hashes.scale(hashes[i], slots);
            sum += positionAt(slot) + positionAt(Math.min(slot + 2, slots - 1));
        }
        return sum;
    }

    void addAll(RecentTable other) {
        for (long slot = 0; slot < other.slots; slot++) {
            if (other.hashAt(slot) != EMPTY) {
                add(other.hashAt(slot), other.positionAt(slot));
            }
        }
    }

    /** Empties it for another turn. */
    RecentTable reusedFrom(long newStart) {
        memory.fill((byte) 0);
        start = newStart;
        count = 0;
        return this;
    }

    /** Puts one partition's entries in the list, nearly sorted. */
    void collect(int partition, Entries into) {
        long first = Hashes.scale(Hashes.firstOf(partition), slots);
        long last = Hashes.scale(Hashes.firstOf(partition + 1) - 1, slots);
        // Probing may have pushed entries past the partition's last slot, and around the table's end.
        for (long i = first, slot = first; i < first + slots && (i <= last || hashAt(slot) != EMPTY); i++) {
            long hash = hashAt(slot);
            into.addIf(Hashes.partition(hash) == partition, hash, positionAt(slot));
            slot = next(slot);
        }
    }

    private long hashAt(long slot) {
        return ~(long) LONG.getAcquire(memory, slot * SLOT_BYTES);
    }

    private long positionAt(long slot) {
        return memory.get(JAVA_LONG, slot * SLOT_BYTES + Long.BYTES);
    }

    private long next(long slot) {
        return slot + 1 == slots ? 0 : slot + 1;
    }

    @Override
    public void close() {
        arena.close();
    }
}
