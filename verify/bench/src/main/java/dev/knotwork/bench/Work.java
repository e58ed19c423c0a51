package dev.knotwork.bench;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Stands for real arithmetic. It takes time but does not change the answer, so checking a run is quick. */
final class Work {
    /** About a microsecond's worth on the machines that the docs name. */
    private static final long ROUNDS_PER_MICRO = 600;

    private Work() {}

    /** Returns 0, which the compiler cannot know: a xorshift generator never reaches 0. */
    static int spend(long seed, long micros) {
        long state = seed | 1;
        for (long round = micros * ROUNDS_PER_MICRO; round > 0; round--) {
            state ^= state << 13;
            state ^= state >>> 7;
            state ^= state << 17;
        }
        return state == 0 ? 1 : 0;
    }

    /** How long one nominal microsecond of work takes here, at best. */
    static double secondsPerMicro() {
        long best = Long.MAX_VALUE;
        for (int i = 0; i < 8; i++) {
            long start = System.nanoTime();
            best = Math.min(best, spend(i, 20_000) + System.nanoTime() - start);
        }
        return best / 20_000e9;
    }

    static long hash(long first, long second) {
        return new SplittableRandom(new SplittableRandom(first).nextLong() + second).nextLong();
    }

    static List<Integer> upTo(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    static int below(long hash, int limit) {
        return Math.floorMod(hash, limit);
    }
}
