package dev.knotwork.sim.net;

import static dev.knotwork.sim.net.Clock.MILLIS;

import java.util.ArrayDeque;

/** One direction of a TCP connection: packets arrive in order, and those that cannot get through are tried again. */
final class Pipe {
    private static final long RETRANSMIT_NANOS = 200 * MILLIS;

    private static final int LOST_ONE_IN = 10;

    private final Network network;
    private final Machine from;
    private final Machine to;
    private final ArrayDeque<Packet> packets = new ArrayDeque<>();
    private boolean pumping;
    private long busyUntil;
    private long acknowledgedAt;

    private record Packet(long due, Runnable arrival) {}

    Pipe(Network network, Machine from, Machine to) {
        this.network = network;
        this.from = from;
        this.to = to;
        acknowledgedAt = network.clock.now();
    }

    /** The next packet has so many bytes. */
    void load(int bytes) {
        if (to.bytesPerSecond > 0) {
            busyUntil = Math.max(busyUntil, network.clock.now()) + bytes * Clock.SECONDS / to.bytesPerSecond;
        }
    }

    void send(Runnable arrival) {
        long latency = network.latency(from, to) + Math.max(0, busyUntil - network.clock.now());
        for (long wait = RETRANSMIT_NANOS; from.lossy + to.lossy > 0 && network.clock.oneIn(LOST_ONE_IN); wait *= 2) {
            latency += wait;
        }
        packets.add(new Packet(network.clock.now() + latency, arrival));
        if (!pumping) {
            pumping = true;
            network.clock.after(latency, this::pump);
        }
    }

    /** A machine acknowledges packets whether or not its processes run, if there is a way there and back. */
    long unacknowledgedNanos() {
        return isTwoWay() ? 0 : network.clock.now() - acknowledgedAt;
    }

    private boolean isTwoWay() {
        return from.reaches(to) && to.reaches(from);
    }

    /** Drops what is on its way, and sends one last packet that is not tried again. */
    void reset(Runnable arrival) {
        packets.clear();
        if (from.reaches(to)) {
            network.clock.after(network.latency(from, to), arrival);
        }
    }

    private void pump() {
        long now = network.clock.now();
        while (!packets.isEmpty() && packets.element().due() <= now && from.reaches(to)) {
            acknowledgedAt = isTwoWay() ? now : acknowledgedAt;
            packets.remove().arrival().run();
        }
        pumping = !packets.isEmpty();
        if (pumping) {
            long due = packets.element().due();
            network.clock.after(due > now ? due - now : RETRANSMIT_NANOS, this::pump);
        }
    }
}
