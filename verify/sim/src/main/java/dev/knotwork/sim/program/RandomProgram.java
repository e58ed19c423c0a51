package dev.knotwork.sim.program;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.program.Script.Call;
import dev.knotwork.sim.program.Script.Each;
import dev.knotwork.sim.program.Script.Ending;
import dev.knotwork.sim.program.Script.Fork;
import dev.knotwork.sim.program.Script.Join;
import dev.knotwork.sim.program.Script.Step;
import dev.knotwork.sim.program.Script.Work;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;

/** A graph in layers, with a random mix of every kind of step and ending. Each seed leaves some kinds out. */
public final class RandomProgram implements Program {
    private static final int NEVER = Integer.MAX_VALUE;

    private final Clock clock;
    private final List<Script> scripts = new ArrayList<>();
    private final int width;
    private final int size;
    private final int fanOut;
    private final long meanNanos;

    /** One call in so many is of each kind. */
    private final int throwing;

    private final int flaky;
    private final int cyclic;
    private final int slow;
    private final int locked;
    private final int blocking;

    /** @param nanos about how much work it has in all */
    public RandomProgram(Clock clock, int calls, long nanos) {
        this.clock = clock;
        width = Math.max(1, calls / (int) clock.spread(2, 40));
        size = calls;
        fanOut = (int) clock.spread(2, 200);
        meanNanos = Math.clamp(nanos / calls, 2 * MICROS, 200 * MILLIS);
        throwing = rarity(3);
        flaky = rarity(4);
        cyclic = rarity(5);
        slow = clock.oneIn(3) ? calls / 3 + 1 : NEVER;
        locked = rarity(3);
        blocking = rarity(4);
        for (int id = 0; id < calls; id++) {
            scripts.add(make(id));
        }
    }

    @Override
    public Script script(long id) {
        return scripts.get((int) id);
    }

    /** Some calls to start from, mostly near the top. */
    public List<Long> roots() {
        return LongStream.generate(() -> clock.random.nextInt(clock.oneIn(5) ? size : width))
                .limit(clock.spread(1, 2L * width))
                .boxed()
                .toList();
    }

    @Override
    public String toString() {
        return "%d calls, %d wide, fan-out %d, %d us; one in %d throws, %d is flaky, %d turns back, %d is slow"
                .formatted(size, width, fanOut, meanNanos / MICROS, throwing, flaky, cyclic, slow);
    }

    private int rarity(int seeds) {
        return clock.oneIn(seeds) ? (int) clock.spread(10, size + 10L) : NEVER;
    }

    private Script make(int id) {
        List<Step> steps = new ArrayList<>();
        int forks = 0;
        boolean leaf = below(id) >= size || clock.oneIn(4);
        for (int left = leaf ? 0 : 1 + clock.random.nextInt(3); left > 0; left--) {
            switch (clock.random.nextInt(5)) {
                case 0 -> steps.add(new Call(callee(id), clock.oneIn(Math.max(2, locked / 10))));
                case 1 -> {
                    steps.add(new Fork(callee(id), clock.oneIn(2)));
                    forks++;
                }
                default -> {
                    LongStream items = LongStream.generate(() -> callee(id)).limit(clock.spread(2, fanOut));
                    steps.add(new Each(items.boxed().toList(), !clock.oneIn(3)));
                }
            }
        }
        if (clock.oneIn(blocking)) {
            steps.add(new Script.Block(clock.spread(MILLIS, 8 * SECONDS)));
        }
        if (clock.oneIn(cyclic)) {
            steps.add(new Call(clock.random.nextInt(Math.max(0, id - 3 * width), id + 1), false));
        }
        long nanos =
                clock.oneIn(slow) ? clock.spread(SECONDS, 12 * SECONDS) : clock.spread(meanNanos / 20, 4 * meanNanos);
        steps.add(clock.random.nextInt(steps.size() + 1), new Work(nanos));
        steps.addAll(Collections.nCopies(forks, new Join()));
        return new Script(steps, ending(), clock.oneIn(2));
    }

    private Ending ending() {
        if (clock.oneIn(throwing)) {
            return Ending.THROWS;
        }
        return clock.oneIn(flaky) ? Ending.FLAKY : clock.oneIn(2) ? Ending.RANDOM : Ending.RETURNS;
    }

    /** The first call of the next layer. */
    private int below(int id) {
        return (id / width + 1) * width;
    }

    private long callee(int id) {
        return clock.random.nextInt(below(id), clock.oneIn(8) ? size : Math.min(size, below(id) + width));
    }
}
