package dev.knotwork.coordinator.shard;

import java.util.Arrays;

/** Keys in the order in which they came, as pairs of numbers, so that any number of them is one object to the collector. */
final class KeyQueue {
    private static final long[] NONE = {};

    interface Taker {
        void take(long high, long low);
    }

    private long[] halves = NONE;
    private int length;

    void add(long high, long low) {
        if (length == halves.length) {
            halves = Arrays.copyOf(halves, Math.max(256, 2 * length));
        }
        halves[length++] = high;
        halves[length++] = low;
    }

    /** Empties it, oldest first. */
    void drain(Taker taker) {
        long[] taken = halves;
        int end = length;
        halves = NONE;
        length = 0;
        for (int i = 0; i < end; i += 2) {
            taker.take(taken[i], taken[i + 1]);
        }
    }
}
