/** Stands for real arithmetic. It takes time and does not change the answer, so a check can leave it out. */
final class Work {
    /** About a microsecond's worth. */
    private static final long ROUNDS = 600;

    private Work() {}

    /** Returns 0, which the compiler cannot know: a xorshift generator never reaches 0. */
    static int spend(long seed, long micros) {
        long state = seed | 1;
        for (long round = micros * ROUNDS; round > 0; round--) {
            state ^= state << 13;
            state ^= state >>> 7;
            state ^= state << 17;
        }
        return state == 0 ? 1 : 0;
    }

    static long mix(long first, long second) {
        long bits = (first ^ first >>> 31) * 0x9E3779B97F4A7C15L + second;
        bits = (bits ^ bits >>> 30) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ bits >>> 27) * 0x94D049BB133111EBL;
        return bits ^ bits >>> 31;
    }

    /** A number from 0 up to 1. */
    static double unit(long first, long second) {
        return (mix(first, second) >>> 11) * 0x1p-53;
    }

    /** Prints the seconds of all the work and of its longest path, and the calls on that path that wait in turn. */
    static void printBound(double micros, double longestPathMicros, long levels) {
        long best = Long.MAX_VALUE;
        for (int i = 0; i < 10; i++) {
            long start = System.nanoTime();
            best = Math.min(best, spend(i, 10_000) + System.nanoTime() - start);
        }
        double secondsEach = best / 10_000e9;
        System.out.println(micros * secondsEach + " " + longestPathMicros * secondsEach + " " + levels);
    }
}
