package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.sim.cluster.Client;
import dev.knotwork.sim.cluster.Faults;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Programs;
import dev.knotwork.sim.program.RandomProgram;
import java.util.List;
import java.util.stream.Stream;

/** Several runs of a random program on a random cluster, with faults and cancellations or without. */
final class Chaos {
    private static final long LIMIT_NANOS = 600 * SECONDS;

    private Chaos() {}

    static void play(Trial trial, boolean faulty, int stripes) {
        play(trial, faulty, stripes, List.of());
    }

    /** These programs are too small, and have too many duplicates, for a worker to send many sections of its own accord. */
    static void playInSections(Trial trial, boolean faulty) {
        trial.eagerSections = true;
        play(trial, faulty, 1);
    }

    /** Most of these programs' calls are too long to be rows otherwise. */
    static void playInRows(Trial trial, boolean faulty) {
        trial.eagerRows = true;
        playInSections(trial, faulty);
    }

    /** @param always kinds of fault to draw from, beside a few abrupt ones */
    static void play(Trial trial, boolean faulty, int stripes, List<Faults.Kind> always) {
        Clock clock = trial.clock;
        Shape shape =
                Shape.random(clock, trial.workers((int) clock.spread(1, 40))).withStripes(stripes);
        long span = clock.spread(100 * MILLIS, 10 * SECONDS);
        int calls = (int) clock.spread(20 + shape.workers(), 2000 + 10L * shape.workers());
        RandomProgram graph = new RandomProgram(clock, calls, span * shape.workers() * shape.slots());
        int side = (int) Math.sqrt(calls);
        Program program = switch (clock.random.nextInt(10)) {
            case 0 -> Programs.chain(calls, span / calls);
            case 1 -> Programs.grid(side, span / calls);
            default -> graph;
        };
        trial.log(program == graph ? graph.toString() : "a chain or a grid");
        World world = trial.start(shape, program);
        Faults faults = new Faults(world, trial::log);
        List<Faults.Kind> kinds = Stream.concat(
                        Stream.generate(() -> clock.pick(Faults.ABRUPT)).limit(clock.spread(1, 12)), always.stream())
                .toList();
        for (long runs = clock.spread(1, 6); runs > 0; runs--) {
            Client client = world.submit(program == graph ? graph.roots() : List.of(clock.random.nextLong(side)));
            if (faulty && clock.oneIn(4)) {
                clock.after(clock.random.nextLong(span), client::cancel);
            }
            for (long strikes = faulty ? clock.spread(1, 8) : 0; strikes > 0; strikes--) {
                clock.after(clock.random.nextLong(span), () -> faults.strikeAtRandom(kinds));
            }
            clock.pass(clock.spread(MILLIS, runs > 1 ? 2 * span : span));
        }
        Runnable mend = faulty && clock.oneIn(2) ? faults.strikeForGood() : () -> {};
        clock.pass(span);
        clock.pass(Math.max(0, faults.mendedAt() - clock.now()));
        trial.noteSeconds("seconds to finish after the last fault", world.finish(LIMIT_NANOS));
        mend.run();
        world.drain(LIMIT_NANOS);
        trial.noteSeconds("longest seconds without a holder", world.orphans.longest());
        trial.note("faults", faults.count());
        trial.note("rows", world.rowsEnded);
        trial.note("nodes set aside", world.setAside.ever.size());
    }
}
