package dev.knotwork.values;

/**
 * Java has no prefetch instruction, but independent reads in a tight loop overlap. So a method named {@code prefetch} reads
 * what a later step will need and returns any number made from that, and a loop sums those for a few dozen items.
 */
public final class Prefetch {
    private Prefetch() {}

    /** Keeps the reads behind a sum, with a branch that the processor runs past and the compiler cannot drop. */
    public static void keep(long sum) {
        // It could prove that a sum of ints is never Long.MIN_VALUE, and would then drop the reads.
        if (sum == Integer.MAX_VALUE) {
            Thread.onSpinWait();
        }
    }
}
