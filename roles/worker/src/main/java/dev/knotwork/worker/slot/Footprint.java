package dev.knotwork.worker.slot;

/** How much memory the strands of one function, or of one {@code map}, have lately held while they waited. */
public final class Footprint {
    /** It is 0 unless that is enough to count. */
    private volatile long bytes;

    public long bytes() {
        return bytes;
    }

    /** A large figure fades, since a function's first calls also load its classes. */
    void note(long held) {
        long known = bytes;
        long next = Math.max(held, known / 2);
        next = next < HeldMemory.LEAST_BYTES ? 0 : next;
        if (next != known) {
            bytes = next;
        }
    }
}
