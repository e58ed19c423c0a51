package dev.knotwork.replication;

import dev.knotwork.net.LoadGauge.Load;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Decides when one machine gives up a lead because it is full. Every worker's window ends up queued at the fullest machine, so that
 * one sets the cluster's pace, and it need not be sick: it may have slower cores, or a neighbour's leads as well as its own. Its
 * groups share one of these, and ask it on their own threads. See journal/the-slowest-coordinator.md.
 */
public final class LeadSharing {
    /**
     * A machine is full below this percentage of spare time. One that sets the pace still has 8 to 15, since packets and syncs leave
     * gaps, and the workers slow down as it falls behind.
     */
    private static final int FULL_SPARE = 20;

    /** A machine that would be left with this much has room, however much more another has. */
    private static final int AMPLE_SPARE = 40;

    /** If its own process takes less than this, it is full of something else, and giving up a lead would gain it nothing. */
    private static final int LEAST_OWN = 15;

    /** Following and the links take about as much as so many leads. */
    private static final int OTHER_PARTS = 2;

    /** The taker must be left with this much more than the giver had. */
    private static final int MARGIN = 5;

    private static final long LASTING_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A move stops its shard for a moment. The rest after one doubles with each that follows within the second time. */
    private static final long FIRST_REST_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long CALM_NANOS = TimeUnit.SECONDS.toNanos(128);

    private final Supplier<Load> gauge;
    private final Set<String> led = new HashSet<>();
    private boolean isFull;
    private long fullSince;
    private boolean hasTaken;
    private long tookAt;
    private long gaveAt;
    private long restNanos;

    public LeadSharing(Supplier<Load> gauge) {
        this.gauge = gauge;
    }

    /** For a group whose lead does not move for load. */
    public static LeadSharing none() {
        return new LeadSharing(() -> Load.IDLE);
    }

    /**
     * What to tell a peer. A lead that is coming, or has just come, does not show in the load yet, and others would follow it here.
     *
     * @param reserves whether the peer will give a lead if there is room
     */
    public synchronized Load offer(boolean reserves, long now) {
        Load own = gauge.get();
        if (hasTaken && now - tookAt < LASTING_NANOS) {
            return new Load(0, own.own());
        }
        if (reserves) {
            took(now);
        }
        return own;
    }

    private void took(long now) {
        hasTaken = true;
        tookAt = now;
    }

    /** Each group says this a few times a second. Returns whether it should look for a member to take its lead. */
    public synchronized boolean review(String group, boolean leads, long now) {
        if (!leads) {
            led.remove(group);
        } else if (led.add(group)) {
            took(now);
        }
        Load own = gauge.get();
        boolean wasFull = isFull;
        isFull = own.spare() < FULL_SPARE && own.own() >= LEAST_OWN;
        fullSince = wasFull ? fullSince : now;
        return leads && mayGive(now);
    }

    private boolean mayGive(long now) {
        return isFull && now - fullSince >= LASTING_NANOS && (restNanos == 0 || now - gaveAt >= restNanos);
    }

    /** Whether to give one lead to a machine with this load. If so, it counts as given. */
    public synchronized boolean givesTo(Load taker, long now) {
        if (!mayGive(now) || !isBetterOn(taker)) {
            return false;
        }
        restNanos = restNanos == 0 || now - gaveAt > CALM_NANOS
                ? FIRST_REST_NANOS
                : Math.min(2 * restNanos, CALM_NANOS / 2);
        gaveAt = now;
        return true;
    }

    /**
     * Whether a lead may go back to its usual machine, which has this load without it. That must not leave it the fuller of the two,
     * or it would soon give the lead up again.
     */
    public synchronized boolean returnsTo(Load usual) {
        int least = Math.min(gauge.get().spare() + MARGIN, AMPLE_SPARE);
        return usual.own() < LEAST_OWN || usual.spare() - leadCost(usual) >= least;
    }

    public synchronized boolean isBetterOn(Load taker) {
        Load own = gauge.get();
        return taker.spare() - leadCost(own) >= own.spare() + MARGIN;
    }

    private int leadCost(Load load) {
        return load.own() / (led.size() + OTHER_PARTS);
    }
}
