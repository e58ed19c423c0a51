package dev.knotwork.store;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The newest part of the index: a table from hash to log position, outside the heap, with one writer and any number of
 * readers. Slots are probed in a line and chosen by the hash's top bits, so the table is always nearly sorted.
 */
final class RecentTable implements AutoCloseable {
    private static final int SLOT_BYTES = 2 * Long.BYTES;

    /** Keeps the table at most 4/7 full, where a miss seldom leaves its cache line. */
    static final int BYTES_PER_KEY = 28;

    private static final VarHandle LONG = JAVA_LONG.varHandle();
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
        slots = (long) capacity * BYTES_PER_KEY / SLOT_BYTES + 1;
        memory = arena.allocate(slots * SLOT_BYTES, 64);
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

    /** Reads the first and third slot of each search, which may lie in different cache lines. */
    long touch(long[] hashes, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            long slot = Hashes.scale(hashes[i], slots);
            sum += positionAt(slot) + positionAt(Math.min(slot + 2, slots - 1));
        }
        return sum;
    }

    RecentTable grownTo(int newCapacity) {
        RecentTable grown = new RecentTable(newCapacity, start);
        for (long slot = 0; slot < slots; slot++) {
            if (hashAt(slot) != EMPTY) {
                grown.add(hashAt(slot), positionAt(slot));
            }
        }
        return grown;
    }

    /** Empties it for another turn, which is cheaper than having the system fault in new memory. */
    RecentTable reusedFrom(long newStart) {
        memory.fill((byte) 0);
        start = newStart;
        count = 0;
        return this;
    }

    /** One partition's entries, by an insertion sort in which few of them move, and none far. */
    Entries sorted(int partition) {
        long[] pairs = new long[2 * (count / (Hashes.PARTITIONS - 1) + 1)];
        int length = 0;
        long first = Hashes.scale(Hashes.firstOf(partition), slots);
        long last = Hashes.scale(Hashes.firstOf(partition + 1) - 1, slots);
        // Probing may have pushed entries past the partition's last slot, and around the table's end.
        for (long i = first, slot = first; i < first + slots && (i <= last || hashAt(slot) != EMPTY); i++) {
            long hash = hashAt(slot);
            if (hash != EMPTY && Hashes.partition(hash) == partition) {
                if (length == pairs.length) {
                    pairs = Arrays.copyOf(pairs, 2 * length);
                }
                int at = length;
                for (; at > 0 && pairs[at - 2] > hash; at -= 2) {
                    pairs[at] = pairs[at - 2];
                    pairs[at + 1] = pairs[at - 1];
                }
                pairs[at] = hash;
                pairs[at + 1] = positionAt(slot);
                length += 2;
            }
            slot = next(slot);
        }
        return new Entries(pairs, length);
    }

    /** Hashes and positions, alternating, in the first {@code length} places. */
    record Entries(long[] pairs, int length) {}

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
