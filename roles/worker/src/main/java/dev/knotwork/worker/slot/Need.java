package dev.knotwork.worker.slot;

/**
 * How much memory one function's calls keep while they compute. It is known only once they have helped to fill the heap.
 * Only {@link WorkingMemory} changes it, under its lock.
 */
public final class Need {
    /** More than any heap, so that the call which is measured runs by itself. */
    static final long UNKNOWN = 1L << 50;

    /** A large figure fades, since it may have been one unusual call's. */
    private static final int FADE = 8;

    private static final double MARGIN_STEP = 1.5;

    /** It is 0 unless that is enough to count. */
    private volatile long bytes;

    /** How much of what a call allocates it keeps at once. */
    private double keptShare = 1;

    private double margin = 1;

    /** A measurement has shown that it only makes garbage. */
    boolean isAcquitted;

    /** Zero for a function that may begin whatever the others use. See {@link #isOne}. */
    public long bytes() {
        return bytes;
    }

    /** The scheduler keeps one figure for a call that it holds back. A need is odd, and a {@link Footprint} is even. */
    static boolean isOne(long figure) {
        return (figure & 1) != 0;
    }

    /** @param admittedWith what the call that has helped to fill the heap was thought to need */
    void suspect(long admittedWith) {
        if (admittedWith > 0 && admittedWith < UNKNOWN && bytes < UNKNOWN) {
            margin *= MARGIN_STEP;
        }
        bytes = UNKNOWN | 1;
    }

    void measured(long allocated, long kept, long least) {
        keptShare = Math.min(1, (double) kept / Math.max(1, allocated));
        isAcquitted = kept < least;
        set((long) (kept * margin), least);
    }

    /** A call has ended that was not measured. */
    void ended(long allocated, long least) {
        long known = bytes;
        if (known < UNKNOWN) {
            set(Math.max((long) (allocated * keptShare * margin), known - known / FADE), least);
        }
    }

    private void set(long figure, long least) {
        bytes = figure < least ? 0 : Math.min(figure, UNKNOWN / 2) | 1;
    }
}
