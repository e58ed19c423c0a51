import java.util.Locale;

/** The arithmetic that this folder's programs share. Their unit of work is one step of a simulated short rate. */
final class Rates {
    private Rates() {}

    /** The mean of a square-root process over the given steps. Every bit of the start affects the path. */
    static double mean(long seed, double start, int steps) {
        long state = mix(seed, Double.doubleToLongBits(start));
        double rate = start;
        double sum = 0;
        for (int step = 0; step < steps; step++) {
            state = state * 6364136223846793005L + 1442695040888963407L;
            double noise = (state >> 11) * 0x1p-52;
            rate = Math.abs(rate + 0.002 * (0.03 - rate) + 0.01 * Math.sqrt(rate) * noise);
            sum += rate;
        }
        return sum / steps;
    }

    static long mix(long seed, long index) {
        long z = seed * 0xD1342543DE82EF95L + (index + 1) * 0x9E3779B97F4A7C15L;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }

    static int pick(long seed, long index, int bound) {
        return Math.floorMod(mix(seed, index), bound);
    }

    /** Adds in order, so that a parallel check rounds as the plain loop does. */
    static double sum(double[] values) {
        double sum = 0;
        for (double value : values) {
            sum += value;
        }
        return sum;
    }

    /** Prints a check's second line: the seconds of all work, those of the longest path, and its levels. */
    static void printBound(long allSteps, long pathSteps, long levels) {
        double seconds = secondsPerStep(50_000);
        printSeconds(allSteps * seconds, pathSteps * seconds, levels);
    }

    static void printSeconds(double all, double path, long levels) {
        System.out.printf(Locale.ROOT, "%.3f %.4f %d%n", all, path, levels);
    }

    /** Times paths of the given length in batches. The fastest batch is one that was warm and not interrupted. */
    static double secondsPerStep(int length) {
        int paths = Math.max(1, 50_000 / length);
        long best = Long.MAX_VALUE;
        double sum = 0;
        for (int batch = 0; batch < 600; batch++) {
            long began = System.nanoTime();
            for (int path = 0; path < paths; path++) {
                sum += mean(mix(batch, path), 0.03, length);
            }
            best = Math.min(best, System.nanoTime() - began);
        }
        if (!(sum > 0)) {
            throw new AssertionError("the sample's rates sum to " + sum);
        }
        return best / 1e9 / paths / length;
    }
}
