package dev.knotwork.protocol.relay;

import java.util.ArrayDeque;

/** Keys in the order in which they came, as pairs of numbers in blocks, so that millions are little work for the collector. */
public final class KeyQueue {
    private static final int BLOCK_LENGTH = 1024;

    private final ArrayDeque<long[]> blocks = new ArrayDeque<>();
    private int firstAt;
    private int lastLength;

    public boolean isEmpty() {
        return blocks.isEmpty();
    }

    public void add(long high, long low) {
        if (blocks.isEmpty() || lastLength == BLOCK_LENGTH) {
            blocks.add(new long[BLOCK_LENGTH]);
            lastLength = 0;
        }
        blocks.getLast()[lastLength++] = high;
        blocks.getLast()[lastLength++] = low;
    }

    /** Moves the high and the low half of one or more of the oldest keys into an array. Returns how much of it they fill. */
    public int take(long[] into) {
        int end = blocks.size() == 1 ? lastLength : BLOCK_LENGTH;
        int length = Math.min(into.length, end - firstAt);
        System.arraycopy(blocks.getFirst(), firstAt, into, 0, length);
        firstAt += length;
        if (firstAt == end) {
            blocks.removeFirst();
            firstAt = 0;
        }
        return length;
    }
}
