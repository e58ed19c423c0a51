package dev.knotwork.values;

/**
 * Java has no prefetch instruction, but independent reads in a tight loop overlap. So a method named {@code prefetch} reads
 * what a later step will need and returns any number made from that, and a loop sums those for a few dozen items.
 */
public final class Prefetch {
    private static final int LINE_BYTES = 64;

    /** The processor follows a longer array by itself. */
    private static final int MOST_BYTES = 8 * LINE_BYTES;

    private static final int GUESSED_BYTES = 5 * LINE_BYTES;

    private Prefetch() {}

    /** Reads each cache line of an array whose length has arrived, and returns any number made from that. */
    public static long lines(byte[] bytes) {
        long sum = 0;
        for (int at = Math.min(bytes.length, MOST_BYTES) - 1; at >= 0; at -= LINE_BYTES) {
            sum += bytes[at];
        }
        return sum;
    }

    /** The same for one whose length has not arrived. The processor guesses each branch, and so need not wait for it. */
    public static long firstLines(byte[] bytes) {
        long sum = bytes.length; // The compiler would see that a few bytes cannot add up to what keep looks for.
        for (int at = 0; at < GUESSED_BYTES; at += LINE_BYTES) {
            if (at < bytes.length) {
                sum += bytes[at];
            }
        }
        return sum;
    }

    /** Keeps the reads behind a sum, with a branch that the processor runs past and the compiler cannot drop. */
    public static void keep(long sum) {
        // It could prove that a sum of ints is never Long.MIN_VALUE, and would then drop the reads.
        if (sum == Integer.MAX_VALUE) {
            Thread.onSpinWait();
        }
    }
}
