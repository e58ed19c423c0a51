package dev.knotwork.sim;

import dev.knotwork.protocol.Message;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.Stores;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.sim.program.Program;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One scenario under one seed: its settings, and what it found. */
final class Trial {
    final Clock clock;

    /** In the order in which they were measured. */
    final Map<String, Number> figures = new LinkedHashMap<>();

    /** See {@link World#eagerSections}. */
    boolean eagerSections;

    /** See {@link World#eagerRows}. */
    boolean eagerRows;

    private final Scenario scenario;
    private final long seed;
    private final int workers;
    private final @Nullable Pattern trace;
    private @Nullable World world;

    /**
     * @param workers 0 for the scenario's own choice
     * @param trace faults are printed, and messages in which this is found
     */
    Trial(Scenario scenario, long seed, int workers, @Nullable Pattern trace) {
        this.scenario = scenario;
        this.seed = seed;
        this.workers = workers;
        this.trace = trace;
        clock = new Clock(seed);
    }

    /** @throws AssertionError that says how to replay it, if a promise is broken or the product throws */
    Trial run() {
        try {
            scenario.play(this);
        } catch (RuntimeException | AssertionError e) {
            if (world != null) {
                log("So far " + world.oracle.executions() + " executions of " + world.oracle.distinct() + " calls");
            }
            throw new AssertionError("At %.3f s: %s%nReplay: %s".formatted(clock.now() / 1e9, e, command()), e);
        }
        if (world != null) {
            note("calls", world.oracle.distinct());
            note("executions", world.oracle.executions());
        }
        return this;
    }

    String command() {
        return "bin/simulate " + scenario + " --seed " + seed + (workers > 0 ? " --workers " + workers : "");
    }

    long digest() {
        return world == null ? figures.hashCode() : world.network.digest();
    }

    int workers(int usual) {
        return workers > 0 ? workers : usual;
    }

    /** Starts a cluster. */
    World start(Shape shape, Program program) {
        return start(shape, program, null);
    }

    World start(Shape shape, Program program, @Nullable Stores stores) {
        log(shape.toString());
        World started = new World(clock, shape, program, stores);
        world = started;
        started.eagerSections = eagerSections;
        started.eagerRows = eagerRows;
        if (trace != null) {
            started.network.taps.addFirst(new Tracer(trace));
        }
        started.boot();
        return started;
    }

    void note(String name, Number figure) {
        figures.put(name, figure);
    }

    void noteSeconds(String name, long nanos) {
        note(name, Math.round(nanos / 1e6) / 1000.0);
    }

    void log(String line) {
        if (trace != null) {
            System.out.printf("%.6f %s%n", clock.now() / 1e9, line);
        }
    }

    private final class Tracer implements Network.Tap {
        private final Pattern pattern;

        Tracer(Pattern pattern) {
            this.pattern = pattern;
        }

        @Override
        public void sent(SimLink link, Message message) {
            String line = link + " " + message.toString().replaceAll("\\[B@\\p{XDigit}+", "...");
            if (pattern.matcher(line).find()) {
                log(line);
            }
        }
    }
}
