package dev.knotwork.store.index;

import java.util.Arrays;

/** A list of hashes with their log positions, on their way from a table to a run. */
final class Entries {
    private long[] hashes;
    private long[] positions;
    private int size;

    Entries(int expected) {
        hashes = new long[expected + 1];
        positions = new long[hashes.length];
    }

    int size() {
        return size;
    }

    long hash(int i) {
        return hashes[i];
    }

    long position(int i) {
        return positions[i];
    }

    void clear() {
        size = 0;
    }

    /** Lengthens the list by entries that the caller must {@link #set}. */
    void growTo(int newSize) {
        reserve(newSize);
        size = newSize;
    }

    void set(int i, long hash, long position) {
        hashes[i] = hash;
        positions[i] = position;
    }

    private void reserve(int needed) {
        if (needed > hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * needed);
            positions = Arrays.copyOf(positions, 2 * needed);
        }
    }

    /** It does not branch on {@code wanted}, which the processor could not predict in a half-full table. */
    void addIf(boolean wanted, long hash, long position) {
        reserve(size + 1);
        set(size, hash, position);
        size += wanted ? 1 : 0;
    }

    /** By insertion, since few entries of a table are out of order, and none by far. */
    void sort() {
        for (int i = 1; i < size; i++) {
            long hash = hashes[i];
            long position = positions[i];
            int at = i;
            for (; at > 0 && hashes[at - 1] > hash; at--) {
                hashes[at] = hashes[at - 1];
                positions[at] = positions[at - 1];
            }
            hashes[at] = hash;
            positions[at] = position;
        }
    }
}
