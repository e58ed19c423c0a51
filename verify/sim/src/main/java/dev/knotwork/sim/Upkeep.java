package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.sim.cluster.Contents;
import dev.knotwork.sim.cluster.Faults;
import dev.knotwork.sim.cluster.Operator;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.SlowAnswers;
import dev.knotwork.sim.cluster.Stores;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.RandomProgram;
import dev.knotwork.sim.program.Script;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.Mending;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/** Forgettings, and losses that need a mending, amid runs and faults. Either may stop before any of its orders. */
final class Upkeep {
    private static final long LIMIT_NANOS = 600 * SECONDS;
    private static final String STOPPED = "Whoever gave the orders has stopped";

    private final Trial trial;
    private final Clock clock;
    private final RandomProgram graph;
    private final World world;
    private final Operator operator;
    private final Contents contents;
    private final Faults faults;

    private Upkeep(Trial trial, Stores stores, boolean withLosses) {
        this.trial = trial;
        clock = trial.clock;
        Shape shape = Shape.random(clock, trial.workers((int) clock.spread(1, 8)));
        long span = clock.spread(100 * MILLIS, 10 * SECONDS);
        graph = new RandomProgram(clock, (int) clock.spread(30, 500), span * shape.workers() * shape.slots());
        world = trial.start(shape, withLosses ? withoutFirstAnswers(graph) : graph, stores);
        world.oracle.allowReruns();
        operator = new Operator(world);
        contents = new Contents(world, operator);
        faults = new Faults(world, trial::log);
    }

    static void play(Trial trial, boolean withLosses) {
        try (Stores stores = new Stores()) {
            Upkeep upkeep = new Upkeep(trial, stores, withLosses);
            for (long rounds = trial.clock.spread(1, 4); rounds > 0; rounds--) {
                upkeep.playRound(withLosses && (rounds == 1 || trial.clock.oneIn(2)));
            }
            upkeep.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void playSlowAnswers(Trial trial, boolean allAreSent) {
        try (Stores stores = new Stores()) {
            SlowAnswers answers = new SlowAnswers(trial.clock);
            int workers = trial.workers((int) trial.clock.spread(1, 8));
            Shape shape = allAreSent ? Shape.of(workers) : Shape.random(trial.clock, workers);
            World world = trial.start(shape, answers, stores);
            trial.note("answers behind", allAreSent ? answers.playOnceAllAreSent(world) : answers.play(world));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Program withoutFirstAnswers(Program program) {
        return id -> {
            Script script = program.script(id);
            return script.ending() == Script.Ending.RANDOM
                    ? new Script(script.steps(), Script.Ending.RETURNS, script.catches())
                    : script;
        };
    }

    private void playRound(boolean withLoss) throws IOException {
        world.submit(graph.roots());
        clock.pass(clock.spread(10 * MILLIS, 10 * SECONDS));
        for (long chains = clock.spread(2, 8); chains > 0; chains--) {
            contents.addChain();
        }
        operator.interlude = disturbances();
        if (withLoss) {
            int shard = clock.random.nextInt(operator.shards());
            trial.log("Shard " + shard + " is restored");
            world.orphans.suspended = true;
            operator.restore(shard);
            while (!isCompleted(this::mend)) {
                clock.pass(SECONDS);
            }
            world.orphans.suspended = false;
            contents.checkStored();
        } else {
            var _ = isCompleted(() -> forget(clock.oneIn(2) ? 0 : clock.spread(MILLIS, 10 * SECONDS)));
        }
    }

    /** A round has only a few, or no census would ever succeed. */
    private Operator.Interlude disturbances() {
        long[] left = {clock.spread(1, 8)};
        return () -> {
            if (!clock.oneIn(20) || left[0]-- <= 0) {
                return;
            }
            switch (clock.random.nextInt(8)) {
                case 0 -> throw new IOException(STOPPED);
                case 1, 2 -> world.submit(graph.roots());
                default -> clock.after(clock.spread(MILLIS, SECONDS), () -> faults.strikeAtRandom(Faults.ABRUPT));
            }
            clock.pass(clock.spread(MILLIS, 3 * SECONDS));
        };
    }

    private boolean isCompleted(Operator.Interlude job) throws IOException {
        try {
            job.play();
            return true;
        } catch (IOException e) {
            if (!STOPPED.equals(e.getMessage())) {
                throw e;
            }
            trial.log(STOPPED);
            add("stopped midway", 1);
            return false;
        }
    }

    private void mend() throws IOException {
        Mending.Survey survey = Mending.Survey.of(operator);
        Violation.unless(survey.needsMending(), () -> "A loss went unnoticed");
        trial.log("A mending begins");
        add("dangling names ended", Mending.run(operator, survey, Mending.Cuts.NONE, trial.clock.random));
    }

    /** Returns whether it could tell which content is in use. */
    private boolean forget(long ageNanos) throws IOException {
        trial.log("A forgetting begins");
        operator.censusDeadline = clock.now() + 60 * SECONDS;
        Forgetting.Outcome outcome =
                Forgetting.run(operator, Duration.ofNanos(ageNanos), Forgetting.FirstAnswers.KEEP, clock.random);
        add("results forgotten", outcome.total().results());
        add("first answers kept", outcome.total().keptFirstAnswers());
        return outcome.swept();
    }

    /** Once the faults are over, every call finishes, and a forgetting gets through. */
    private void end() throws IOException {
        operator.interlude = () -> {};
        clock.pass(SECONDS);
        clock.pass(Math.max(0, faults.mendedAt() - clock.now()));
        world.submit(graph.roots());
        world.finish(LIMIT_NANOS);
        world.drain(LIMIT_NANOS);
        Violation.unless(forget(0), () -> "No census succeeds, though nothing is wrong");
        contents.checkStored();
        contents.checkHeld();
        add("contents gone", contents.gone());
        add("faults", faults.count());
    }

    private void add(String figure, long more) {
        trial.note(figure, trial.figures.getOrDefault(figure, 0).longValue() + more);
    }
}
