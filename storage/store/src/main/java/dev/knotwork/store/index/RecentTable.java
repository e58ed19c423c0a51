package dev.knotwork.store.index;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.knotwork.store.base.Hashes;
import dev.knotwork.store.base.HugePages;
import dev.knotwork.store.base.Limits;
import dev.knotwork.values.Prefetch;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The newest part of the index: a table from hash to log position, outside the heap, with one writer and any number of
 * readers. Slots are probed in a line and chosen by the hash's top bits, so the table is always nearly sorted.
 *
 * <p>Until its first search, which on a follower as a rule never comes, it only <em>piles</em> each entry at the start of
 * the region that it belongs in, which spares the entry a trip to memory. A search first <em>settles</em> the regions, and
 * a spill sorts them. Both take one at a time, within the processor's cache.
 */
final class RecentTable implements AutoCloseable {
    private static final int SLOT_BYTES = 2 * Long.BYTES;
    private static final VarHandle LONG = JAVA_LONG.varHandle();

    /** A region has 128 KB, and the last also what is left over. */
    private static final int REGION_BITS = 13;

    /** It is in no partition. */
    private static final long EMPTY = -1;

    private final Arena arena = Arena.ofShared();
    private final int capacity;
    private final long slots;

    /** Each slot has the complement of a hash, so that zeroed memory is empty, and then a position. */
    private final MemorySegment memory;

    /** How many entries are piled in each region. The table's lock guards the piles. */
    private final int[] piles;

    private volatile boolean settled;
    private long start;
    private int count;

    RecentTable(int capacity, long start) {
        this.capacity = capacity;
        this.start = start;
        slots = (long) capacity * Limits.TABLE_BYTES_PER_KEY / SLOT_BYTES + 1;
        memory = HugePages.allocate(arena, slots * SLOT_BYTES);
        piles = new int[(int) Math.max(1, slots >>> REGION_BITS)];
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
        settle();
        insert(hash, position);
        count++;
    }

    private void insert(long hash, long position) {
        long slot = Hashes.scale(hash, slots);
        while (hashAt(slot) != EMPTY) {
            slot = next(slot);
        }
        put(slot, hash, position);
    }

    /** Adds a few dozen entries, without settling the table unless a region is full. */
    synchronized void addAll(long[] hashes, long[] positions, int size) {
        int piled = settled ? 0 : pile(hashes, positions, size);
        if (piled < size) {
            Prefetch.keep(prefetch(hashes, piled, size));
            for (int i = piled; i < size; i++) {
                add(hashes[i], positions[i]);
            }
        }
    }

    /** Returns how many found room. */
    private int pile(long[] hashes, long[] positions, int size) {
        int i = 0;
        for (; i < size; i++) {
            int region = regionOf(hashes[i]);
            long slot = firstOf(region) + piles[region];
            if (slot == firstOf(region + 1)) {
                break;
            }
            put(slot, hashes[i], positions[i]);
            piles[region]++;
        }
        count += i;
        return i;
    }

    private int regionOf(long hash) {
        return (int) Math.min(Hashes.scale(hash, slots) >>> REGION_BITS, piles.length - 1);
    }

    private long firstOf(int region) {
        return region == piles.length ? slots : (long) region << REGION_BITS;
    }

    /** Comes before any search, on whichever thread makes the first. */
    private void settle() {
        if (!settled) {
            settlePiles();
        }
    }

    private synchronized void settlePiles() {
        if (settled) {
            return;
        }
        Entries pile = new Entries(0);
        // These would run on into the next region, which may still be a pile.
        Entries overrun = new Entries(0);
        for (int region = 0; region < piles.length; region++) {
            readPile(region, pile);
            memory.asSlice(firstOf(region) * SLOT_BYTES, (long) pile.size() * SLOT_BYTES)
                    .fill((byte) 0);
            settleRegion(pile, firstOf(region + 1), overrun);
        }
        for (int i = 0; i < overrun.size(); i++) {
            insert(overrun.hash(i), overrun.position(i));
        }
        settled = true;
    }

    private void readPile(int region, Entries into) {
        into.clear();
        for (long slot = firstOf(region), end = slot + piles[region]; slot < end; slot++) {
            into.addIf(true, piledHash(slot), positionAt(slot));
        }
    }

    private void settleRegion(Entries pile, long end, Entries overrun) {
        for (int i = 0; i < pile.size(); i++) {
            long slot = Hashes.scale(pile.hash(i), slots);
            while (slot < end && hashAt(slot) != EMPTY) {
                slot++;
            }
            if (slot < end) {
                put(slot, pile.hash(i), pile.position(i));
            } else {
                overrun.addIf(true, pile.hash(i), pile.position(i));
            }
        }
    }

    /** Adds it unless another entry has its hash. */
    boolean addIfUnknown(long hash, long position) {
        settle();
        long slot = Hashes.scale(hash, slots);
        for (long found = hashAt(slot); found != EMPTY; found = hashAt(slot)) {
            if (found == hash) {
                return false;
            }
            slot = next(slot);
        }
        put(slot, hash, position);
        count++;
        return true;
    }

    private void put(long slot, long hash, long position) {
        memory.set(JAVA_LONG, slot * SLOT_BYTES + Long.BYTES, position);
        LONG.setRelease(memory, slot * SLOT_BYTES, ~hash);
    }

    long[] positions(long hash) {
        settle();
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
        settle();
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

    /** Gives an empty table all these entries, and leaves it settled if this one is. */
    synchronized void copyTo(RecentTable other) {
        if (settled) {
            other.settle();
        }
        long[] hashes = new long[Index.WINDOW];
        long[] positions = new long[Index.WINDOW];
        for (long slot = 0; slot < slots; ) {
            int size = 0;
            for (; size < Index.WINDOW && slot < slots; slot++) {
                hashes[size] = hashAt(slot);
                positions[size] = positionAt(slot);
                size += hashes[size] == EMPTY ? 0 : 1;
            }
            other.addAll(hashes, positions, size);
        }
    }

    /** Empties it for another turn. */
    RecentTable reusedFrom(long newStart) {
        memory.fill((byte) 0);
        start = newStart;
        count = 0;
        Arrays.fill(piles, 0);
        settled = false;
        return this;
    }

    /** Puts one partition's entries in the list, nearly sorted. */
    void collect(int partition, Entries into) {
        if (settled || !collectPiles(partition, into)) {
            collectSlots(partition, into);
        }
    }

    /** A counting sort of each region by slot. Returns false, having done nothing, if the table has been settled. */
    private synchronized boolean collectPiles(int partition, Entries into) {
        if (settled) {
            return false;
        }
        int[] places = new int[2 << REGION_BITS];
        int last = regionOf(Hashes.firstOf(partition + 1) - 1);
        for (int region = regionOf(Hashes.firstOf(partition)); region <= last; region++) {
            collectPile(region, partition, places, into);
        }
        return true;
    }

    private void collectPile(int region, int partition, int[] places, Entries into) {
        long first = firstOf(region);
        long end = first + piles[region];
        int size = (int) (firstOf(region + 1) - first);
        Arrays.fill(places, 0, size, 0);
        for (long slot = first; slot < end; slot++) {
            long hash = piledHash(slot);
            places[(int) (Hashes.scale(hash, slots) - first)] += Hashes.partition(hash) == partition ? 1 : 0;
        }
        int next = into.size();
        for (int i = 0; i < size; i++) {
            int taken = places[i];
            places[i] = next;
            next += taken;
        }
        into.growTo(next);
        for (long slot = first; slot < end; slot++) {
            long hash = piledHash(slot);
            if (Hashes.partition(hash) == partition) {
                into.set(places[(int) (Hashes.scale(hash, slots) - first)]++, hash, positionAt(slot));
            }
        }
    }

    private void collectSlots(int partition, Entries into) {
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

    /** The lock orders these reads, so the compiler is free to. */
    private long piledHash(long slot) {
        return ~memory.get(JAVA_LONG, slot * SLOT_BYTES);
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
