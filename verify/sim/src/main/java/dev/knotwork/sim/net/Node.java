package dev.knotwork.sim.net;

import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Pulse;
import dev.knotwork.protocol.PulseMeter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** One life of a process. */
public final class Node {
    /** Work gets its length as it begins, and must not stay slow for long after the faults that slowed it have ended. */
    private static final long LONGEST_SLOWING_NANOS = 120 * Clock.SECONDS;

    private static final int FULL_SPEED = 10_000;

    public final Network network;
    public final Machine machine;
    public final String name;

    /** Its loops, by the service that each gives. */
    public final Map<Integer, SimLoop> loops = new LinkedHashMap<>();

    /** What its loop and its reserves have taken of its only core, and its slot has yet to make up. */
    public long owedNanos;

    /** Corrects what it sends, where sharing a JVM with other nodes would show. */
    public Function<Message, List<Message>> censor = List::of;

    private final Clock clock;
    private final List<Runnable> held = new ArrayList<>();
    private boolean alive = true;
    private int pauses;
    private long pausedAt;
    private long pausedNanos;
    private final PulseMeter meter;
    private Pulse pulse;
    private long windowAt;
    private long attentiveThen;
    private long loopNanos;
    private long computesUntil;

    public Node(Network network, Machine machine, String name) {
        this.network = network;
        this.machine = machine;
        this.name = name;
        clock = network.clock;
        machine.nodes.add(this);
        meter = new PulseMeter(machine.name.hashCode());
        pulse = meter.pulse();
        windowAt = clock.now();
        attentiveThen = windowAt;
    }

    public <E extends Endpoint> E start(int service, Function<SimLoop, E> factory) {
        SimLoop loop = new SimLoop(this);
        E endpoint = factory.apply(loop);
        start(service, loop, endpoint);
        return endpoint;
    }

    public void start(int service, SimLoop loop, Endpoint endpoint) {
        loops.put(service, loop);
        loop.start(endpoint);
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isPaused() {
        return pauses > 0;
    }

    /** The time less its pauses, since a process that was not listening cannot blame others for silence. */
    long attentive() {
        return clock.now() - pausedNanos;
    }

    /** Returns how long some work of a loop takes here. */
    long spend(long nanos) {
        loopNanos += nanos * machine.starvation;
        return nanos * machine.starvation * machine.coreSlowness();
    }

    /** Returns how long a call's work takes here. */
    public long compute(long nanos) {
        long stretched = nanos * machine.slowness * machine.starvation * machine.coreSlowness();
        if (machine.limps + machine.slowCores > 0 || machine.starvation > 1) {
            stretched = Math.min(stretched, nanos + LONGEST_SLOWING_NANOS);
        }
        computesUntil = Math.max(computesUntil, clock.now() + stretched);
        return stretched;
    }

    Pulse pulse() {
        double elapsed = (double) (clock.now() - windowAt);
        if (elapsed >= PulseMeter.WINDOW_NANOS) {
            double wanted = computesUntil > windowAt ? 1 : Math.min(1, loopNanos / elapsed);
            pulse = meter.add(
                    (attentive() - attentiveThen) / elapsed,
                    1 - wanted + wanted / machine.starvation,
                    FULL_SPEED / machine.coreSlowness(),
                    (attentive() - attentiveThen) / elapsed);
            windowAt = clock.now();
            attentiveThen = attentive();
            loopNanos = 0;
        }
        return pulse;
    }

    /** Runs an action in this process: later if it is paused, and never if it has died. */
    public void after(long nanos, Runnable action) {
        clock.after(nanos, () -> {
            if (alive && isPaused()) {
                held.add(action);
            } else if (alive) {
                action.run();
            }
        });
    }

    public void pause() {
        if (pauses++ == 0) {
            pausedAt = clock.now();
        }
    }

    public void resume() {
        if (--pauses == 0) {
            pausedNanos += clock.now() - pausedAt;
            held.forEach(action -> after(0, action));
            held.clear();
        }
    }

    public void kill() {
        alive = false;
        machine.nodes.remove(this);
        links().forEach(SimLink::orphan);
    }

    public List<SimLink> links() {
        return loops.values().stream().flatMap(loop -> loop.links.stream()).toList();
    }

    @Override
    public String toString() {
        return name;
    }

    public static String nameOf(int service) {
        return switch (service) {
            case Hello.HUB -> "hub";
            case Hello.CONTROL -> "control";
            case Hello.TRUNK -> "trunk";
            default -> "shard-" + service;
        };
    }
}
