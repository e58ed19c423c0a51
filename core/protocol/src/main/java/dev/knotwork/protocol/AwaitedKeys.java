package dev.knotwork.protocol;

import java.util.Arrays;

/**
 * The low halves of the keys about which the other end of a link is in a hurry. Every answer on the link is looked up here, so a
 * filter of two cache lines turns most away. Beyond a limit the oldest key is pushed out, and only loses its hurry.
 */
final class AwaitedKeys {
    private static final int MOST = 512;
    private static final int FILTER_WORDS = 16;

    private final long[] filter = new long[FILTER_WORDS];
    private long[] lows = {};
    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    void add(long low) {
        if (indexOf(low) >= 0) {
            return;
        }
        if (size == MOST) {
            removeAt(0);
        } else if (size == lows.length) {
            lows = Arrays.copyOf(lows, Math.max(8, 2 * size));
        }
        lows[size++] = low;
        mark(low);
    }

    boolean contains(long low) {
        return indexOf(low) >= 0;
    }

    /** Returns whether it was there. */
    boolean remove(long low) {
        int index = indexOf(low);
        if (index >= 0) {
            removeAt(index);
        }
        return index >= 0;
    }

    private int indexOf(long low) {
        if ((filter[wordOf(low)] & 1L << low) != 0) {
            for (int i = 0; i < size; i++) {
                if (lows[i] == low) {
                    return i;
                }
            }
        }
        return -1;
    }

    private void removeAt(int index) {
        System.arraycopy(lows, index + 1, lows, index, --size - index);
        Arrays.fill(filter, 0);
        for (int i = 0; i < size; i++) {
            mark(lows[i]);
        }
    }

    private void mark(long low) {
        filter[wordOf(low)] |= 1L << low;
    }

    private static int wordOf(long low) {
        return (int) (low >>> 6) & (FILTER_WORDS - 1);
    }
}
