package dev.knotwork.faults.workload;

import static dev.knotwork.faults.record.Event.Type.MADE;
import static dev.knotwork.faults.record.Event.Type.STARTED;

import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.faults.record.Recorder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Random numbers from a short, ordinary function. Unlike a first answer's, its calls travel as rows and in sections, as
 * the stress model's do, and have only one key. So a second value shows on that path too.
 */
final class Tokens {
    private static final int BLOCK = 128;

    private Tokens() {}

    /** This is no function, so each request reads every token again. The block counts as made only if each is its own call's. */
    static List<Long> block(World world, Call call) {
        long first = world.salt() + call.id() * BLOCK;
        List<Long> tokens = Knotwork.map(IntStream.range(0, BLOCK).boxed().toList(), index -> draw(first + index));
        if (IntStream.range(0, BLOCK).allMatch(i -> tokens.get(i) == seal(first + i, (int) (tokens.get(i) >> 32)))) {
            world.recorder().add(MADE, 0, "", call.name(), Functions.describe(tokens));
        }
        return tokens;
    }

    @Knot
    static long draw(long number) {
        return seal(number, Recorder.random());
    }

    @Knot
    static int belated(World world, Call call) {
        world.recorder().add(STARTED, 0, "", call.name(), "");
        new Quarry(world, call).run();
        int random = Recorder.random();
        world.recorder().add(MADE, 0, "", call.name(), Functions.describe(random));
        return random;
    }

    /** The lower half says which call drew the upper. */
    private static long seal(long number, int random) {
        return (long) random << 32 | new SplittableRandom(31 * number + random).nextLong() >>> 32;
    }
}
