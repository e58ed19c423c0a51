package dev.knotwork.store.index;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Some of the hashes that have lately been found to be in no run. A leader searches for a key when it is claimed, and
 * again when its result is applied, and this spares the second search the filters. Only a spill adds hashes to the runs,
 * so each starts a new one. Any thread may use it, and one hash may push out another.
 */
final class AbsentHashes {
    /** That is 2 MB, and several times the claims that a shard has under way. */
    private static final int MOST = 1 << 18;

    /** Each slot has the complement of a hash, or else 0. */
    private final AtomicLongArray slots;

    AbsentHashes(int recentKeys) {
        slots = new AtomicLongArray(Integer.highestOneBit(Math.clamp(recentKeys / 4, 1, MOST)));
    }

    void add(long hash) {
        slots.setOpaque(slot(hash), ~hash);
    }

    boolean contains(long hash) {
        return slots.getOpaque(slot(hash)) == ~hash;
    }

    private int slot(long hash) {
        return (int) hash & (slots.length() - 1);
    }
}
