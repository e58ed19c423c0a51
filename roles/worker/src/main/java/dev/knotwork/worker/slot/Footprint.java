package dev.knotwork.worker.slot;

/** How much memory the strands of one function, or of one {@code map}, have lately held while they waited. */
public final class Footprint {
    /** It stays 0 until one of them holds enough to count. */
    volatile long bytes;

    public long bytes() {
        return bytes;
    }
}
