package dev.knotwork.sim.net;

import static dev.knotwork.sim.net.Clock.MILLIS;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.FrameBudget;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Lines;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.LoopLag;
import dev.knotwork.protocol.Pulse;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A loop that takes turns as the socket loop does. A turn costs time, so a busy loop takes events in batches. */
public final class SimLoop implements Loop {
    private static final long SWEEP_NANOS = 100 * MILLIS;

    public final Node node;
    final Set<SimLink> links = new LinkedHashSet<>();

    final FrameBudget trunkFrames = FrameBudget.ofTrunks();

    /** Those with a frame to send. */
    final Set<SimLink> unflushed = new LinkedHashSet<>();

    /** Totals since it started. Frames are counted both ways. */
    public long spentNanos;

    public long frames;
    public long turns;
    public long longestTurnNanos;

    /** Null for those of its machine. */
    public @Nullable Costs ownCosts;

    /** What its role spends on each byte of the sections that it receives. */
    public long sectionByteNanos;

    private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
    private @Nullable Endpoint endpoint;
    private long turnAt = Long.MAX_VALUE;
    private long busyUntil;
    private long sweepAt;
    private final LoopLag lag = new LoopLag(SWEEP_NANOS);

    private final Lines lines = new Lines(() -> spentNanos, Lines.TURN_NANOS);

    public SimLoop(Node node) {
        this.node = node;
    }

    void start(Endpoint started) {
        endpoint = started;
        wakeBy(0);
    }

    public Endpoint endpoint() {
        return Objects.requireNonNull(endpoint);
    }

    @Override
    public long now() {
        return node.network.clock.now();
    }

    @Override
    public Lines lines() {
        return lines;
    }

    @Override
    public Pulse pulse() {
        return node.pulse();
    }

    @Override
    public long lagNanos() {
        return lag.nanos(sinceSweep());
    }

    private long sinceSweep() {
        return now() - (sweepAt - SWEEP_NANOS);
    }

    @Override
    public void execute(Runnable task) {
        inbox.add(task);
        wakeBy(0);
    }

    @Override
    public Link connect(Address address, Hello hello) {
        SimLink link = new SimLink(this, hello, node.network.at(address));
        link.dial();
        return link;
    }

    Costs costs() {
        return Objects.requireNonNullElse(ownCosts, node.machine.costs);
    }

    /** Puts off the next turn, for the time that some work takes. */
    public void spend(long nanos) {
        busyUntil = Math.max(busyUntil, now()) + node.spend(nanos);
        spentNanos += nanos;
        if (costs().oneCore()) {
            node.owedNanos += nanos;
        }
    }

    void spendOnFrame() {
        frames++;
        spend(costs().frame());
    }

    private void wakeBy(long time) {
        long at = Math.max(time, Math.max(busyUntil, now()));
        if (at < turnAt) {
            turnAt = at;
            node.after(at - now(), () -> {
                if (turnAt == at) {
                    turn();
                }
            });
        }
    }

    private void turn() {
        long now = now();
        turnAt = -1;
        turns++;
        spend(costs().turn());
        lines.serve();
        for (int events = inbox.size(); events > 0 && node.isAlive(); events--) {
            inbox.remove().run();
        }
        if (now >= sweepAt) {
            lag.swept(sinceSweep(), 0);
            sweepAt = now + SWEEP_NANOS;
            List.copyOf(links).forEach(SimLink::sweep);
        }
        long next = Math.min(sweepAt, endpoint().tick(now));
        for (Iterator<SimLink> waiting = unflushed.iterator(); waiting.hasNext(); ) {
            long due = waiting.next().flushIfDue();
            next = Math.min(next, due);
            if (due == Long.MAX_VALUE) {
                waiting.remove();
            }
        }
        longestTurnNanos = Math.max(longestTurnNanos, busyUntil - now);
        turnAt = Long.MAX_VALUE;
        wakeBy(inbox.isEmpty() && !lines.areWaiting() ? next : now);
    }
}
