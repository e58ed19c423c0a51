package dev.knotwork.worker.slot;

/** How much memory the strands of one function, or of one {@code map}, have lately held while they waited. */
public final class Footprint {
    private static final int SLOW_FADE = 64;

    /** It is 0 unless that is enough to count. */
    private volatile long bytes;

    public long bytes() {
        return bytes;
    }

    /**
     * A large figure fades, since a function's first calls also load its classes. While memory is short it fades slowly,
     * or a few thin calls would open the way for each fat one.
     */
    void note(long held, HeldMemory memory) {
        long known = bytes;
        long next = held >= known ? held : Math.max(held, known - known / (memory.isShort() ? SLOW_FADE : 2));
        next = next < HeldMemory.LEAST_BYTES ? 0 : next & ~1; // See Need.isOne.
        if (next != known) {
            bytes = next;
        }
    }
}
