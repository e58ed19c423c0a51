package dev.knotwork.stress;

/** Repeatable pseudo-random numbers. */
final class Draws {
    private Draws() {}

    /** Hashes two numbers into one, with the SplitMix64 finalizer. */
    static long mix(long first, long second) {
        long bits = first * 0x9E3779B97F4A7C15L + second + 0x632BE59BD9B4E019L;
        bits = (bits ^ bits >>> 30) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ bits >>> 27) * 0x94D049BB133111EBL;
        return bits ^ bits >>> 31;
    }

    /** Uniform from 0 up to {@code limit}. */
    static int below(long bits, int limit) {
        return (int) ((bits >>> 1) % limit);
    }

    /** Uniform from 0 up to 1. */
    static double fraction(long bits) {
        return (bits >>> 11) * 0x1.0p-53;
    }

    /** From 0 up to {@code limit}, roughly by Zipf's law: it draws a power of two, and then a place above it. */
    static int rank(long bits, int limit) {
        int power = 1 << below(bits, Integer.SIZE - Integer.numberOfLeadingZeros(limit));
        return power - 1 + below(mix(bits, 0), Math.min(power, limit - power + 1));
    }
}
