package dev.knotwork.sim;

import java.util.stream.LongStream;

/** Plays scenarios for tests. A failure's message has the command that replays it. */
final class Trials {
    static final boolean FULL = Boolean.getBoolean("knotwork.full");

    private Trials() {}

    static Trial play(Scenario scenario, long seed, int workers) {
        return new Trial(scenario, seed, workers, null).run();
    }

    static long total(Scenario scenario, int seeds, String figure) {
        return LongStream.rangeClosed(1, seeds)
                .map(seed -> play(scenario, seed, 0).figures.get(figure).longValue())
                .sum();
    }
}
