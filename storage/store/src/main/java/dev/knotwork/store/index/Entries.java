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

    /** It does not branch on {@code wanted}, which the processor could not predict in a half-full table. */
    void addIf(boolean wanted, long hash, long position) {
        if (size == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * size);
            positions = Arrays.copyOf(positions, 2 * size);
        }
        hashes[size] = hash;
        positions[size] = position;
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
