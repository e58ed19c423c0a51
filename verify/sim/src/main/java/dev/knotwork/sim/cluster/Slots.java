package dev.knotwork.sim.cluster;

import static dev.knotwork.sim.net.Clock.MILLIS;

import dev.knotwork.sim.net.Node;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A worker's slots, and the reserves that keep started work moving while all of those are stuck. */
public final class Slots {
    private static final long STUCK_NANOS = 30 * MILLIS;
    private static final long URGENT_NANOS = 2000 * MILLIS;
    private static final int RESERVES = 32;
    private static final int OPEN_RESERVES = 2;

    public boolean hasReserves = true;

    /** Those of the open runs, and any others that still have work. */
    final Set<ScriptedLane> lanes = new LinkedHashSet<>();

    private final Node node;
    private final int regular;
    private final Runnable onIdle;

    /** When each slot's present step began, or -1 while it is idle. */
    private final long[] since;

    /** Since when each slot has found urgent work at every choice. */
    private final long[] urgentSince;

    /** What each slot does when its present stay is over. */
    private final @Nullable Runnable[] ends;

    /** How long the regular slots have carried steps that have ended. */
    public long busyNanos;

    private long floor;
    private long lastEnded;

    /** How much longer the running step keeps its slot, and what it does then. */
    private long stay;

    private @Nullable Runnable sequel;

    Slots(Node node, int count, Runnable onIdle) {
        this.node = node;
        this.onIdle = onIdle;
        regular = count;
        since = new long[count + RESERVES];
        ends = new Runnable[since.length];
        urgentSince = new long[since.length];
        Arrays.fill(urgentSince, Long.MAX_VALUE);
        Arrays.fill(since, -1);
    }

    /** Called by a step as its last act, to compute for a while and then carry on. */
    void work(long nanos, Runnable then) {
        stay = node.compute(nanos);
        sequel = then;
    }

    public int idle() {
        int idle = 0;
        for (int slot = 0; slot < regular; slot++) {
            idle += since[slot] < 0 ? 1 : 0;
        }
        return idle;
    }

    boolean isStuck() {
        return areStuck(regular);
    }

    private boolean areStuck(int slots) {
        for (int slot = 0; slot < slots; slot++) {
            if (since[slot] < 0 || now() - since[slot] <= STUCK_NANOS) {
                return false;
            }
        }
        return true;
    }

    void dispatch() {
        lanes.removeIf(ScriptedLane::isOver);
        for (int slot = 0; slot < since.length; slot++) {
            if (slot >= regular && !areStuck(slot)) {
                return;
            }
            if (since[slot] < 0) {
                begin(slot);
            }
        }
    }

    private void begin(int slot) {
        boolean anyUrgent = slot < regular && lanes.stream().anyMatch(ScriptedLane::isUrgent);
        urgentSince[slot] = anyUrgent ? Math.min(urgentSince[slot], now()) : Long.MAX_VALUE;
        boolean onlyUrgent = anyUrgent && now() - urgentSince[slot] < URGENT_NANOS;
        ScriptedLane chosen = null;
        for (ScriptedLane lane : lanes) {
            lane.share = Math.max(lane.share, floor - 50 * MILLIS);
            boolean needs = slot < regular ? lane.hasWork() : lane.needsReserve(slot < regular + OPEN_RESERVES);
            if ((slot < regular || hasReserves)
                    && (onlyUrgent ? lane.isUrgent() : needs)
                    && (chosen == null || lane.share < chosen.share)) {
                chosen = lane;
            }
        }
        if (chosen != null) {
            floor = Math.max(floor, chosen.share);
            since[slot] = now();
            long owed = slot < regular ? takeOwed() : 0;
            carry(slot, chosen, node.machine.costs.step() + owed, chosen.beginStep(slot >= regular));
        }
    }

    /** What others took of the core while the slot was idle has cost nothing. */
    private long takeOwed() {
        long owed = Math.max(0, node.owedNanos - (now() - lastEnded));
        node.owedNanos = 0;
        return owed;
    }

    private void carry(int slot, ScriptedLane lane, long nanos, Runnable step) {
        Runnable end = () -> endStay(slot, lane, step);
        ends[slot] = end;
        node.after(nanos, () -> {
            if (ends[slot] == end) {
                end.run();
            }
        });
    }

    /** Ends the first slot's work now. */
    public void cutShort() {
        Objects.requireNonNull(ends[0]).run();
    }

    private void endStay(int slot, ScriptedLane lane, Runnable step) {
        ends[slot] = null;
        step.run();
        Runnable then = sequel;
        sequel = null;
        if (then != null) {
            carry(slot, lane, stay, then);
            return;
        }
        lane.endStep(now() - since[slot]);
        if (slot < regular) {
            busyNanos += now() - since[slot];
            lastEnded = now();
        } else if (node.machine.costs.oneCore()) {
            node.owedNanos += now() - since[slot];
        }
        since[slot] = -1;
        dispatch();
        if (since[slot] < 0) {
            onIdle.run();
        }
    }

    private long now() {
        return node.network.clock.now();
    }
}
