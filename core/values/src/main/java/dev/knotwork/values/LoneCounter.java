package dev.knotwork.values;

/**
 * A number for one thread, on a cache line of its own. As a field, each change of it would take the fields and objects
 * around it out of the caches of the threads that read those.
 */
public final class LoneCounter {
    private static final int MIDDLE = 16;

    private final long[] padded = new long[2 * MIDDLE];

    public long get() {
        return padded[MIDDLE];
    }

    public void set(long count) {
        padded[MIDDLE] = count;
    }

    /** Returns the new count. */
    public long add(long amount) {
        padded[MIDDLE] += amount;
        return padded[MIDDLE];
    }
}
