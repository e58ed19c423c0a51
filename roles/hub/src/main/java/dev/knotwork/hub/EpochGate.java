package dev.knotwork.hub;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Epoch;
import dev.knotwork.protocol.NodeMessage.Leading;
import dev.knotwork.protocol.NodeMessage.Outdated;

/** Keeps out whoever has missed a census that succeeded, since the content that it knows may be gone. */
final class EpochGate {
    /** A deposed leader finds out sooner than this. */
    private static final long SURE_NANOS = 5_000_000_000L;

    private final Upstream control;

    /** The last census that succeeded. */
    private long settled;

    /** The last census whose last round this hub has joined. That may have failed. */
    private long epoch;

    /** The last census that began. */
    private long latest;

    /** The census of {@link #epoch} may succeed at any moment, without whoever comes now. */
    private boolean closing;

    private long ledSince;

    EpochGate(Upstream control) {
        this.control = control;
    }

    long epoch() {
        return epoch;
    }

    /** Hears the new control leader's greeting. Returns whether the hub must drop all that it knows. */
    boolean newLeader(long now) {
        ledSince = now;
        latest = control.greeting().latestEpoch();
        return settle(control.greeting().epoch());
    }

    void censusBegins(long number) {
        latest = number;
    }

    void enter(long number) {
        epoch = number;
        closing = true;
    }

    /** Hears which census succeeded last. Returns whether the hub must drop all that it knows. */
    boolean settle(long number) {
        settled = number;
        latest = Math.max(latest, number);
        closing = false;
        boolean missed = epoch < settled || epoch > latest;
        if (missed) {
            epoch = settled;
        }
        return missed;
    }

    /** Every shard retires before a census begins, so this greeting is out of date, or from a deposed leader. */
    boolean isStale(Leading shard) {
        return shard.latestEpoch() < latest;
    }

    boolean mayUse(Leading shard) {
        return shard.epoch() <= epoch;
    }

    void opened(Link below) {
        below.send(new Epoch(epoch), 0);
    }

    /** @param counted the census under way includes it */
    boolean admits(Epoch theirs, boolean counted) {
        return theirs.number() >= (closing && !counted ? epoch : settled) && theirs.number() <= latest;
    }

    /** A later epoch mostly means that this hub is behind. If it is not, the coordinators began again on empty disks. */
    void refuse(Link below, Epoch theirs, long now) {
        boolean sure = control.leader() != null && now - ledSince >= SURE_NANOS;
        if (theirs.number() < settled || (theirs.number() > latest && sure)) {
            below.send(new Outdated(), 0);
        }
        below.close();
    }
}
