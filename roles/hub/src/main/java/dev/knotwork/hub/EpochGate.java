package dev.knotwork.hub;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Epoch;
import dev.knotwork.protocol.NodeMessage.Leading;
import dev.knotwork.protocol.NodeMessage.Outdated;

/** Keeps a hub's links within one {@link Epoch}, which is that of the control leader it last heard from. */
final class EpochGate {
    /** A deposed leader finds out sooner than this. */
    private static final long SURE_NANOS = 5_000_000_000L;

    private final Upstream control;
    private long epoch;
    private long ledSince;

    EpochGate(Upstream control) {
        this.control = control;
    }

    /** Returns whether the new control leader's epoch is another. */
    boolean newLeader(long now) {
        long old = epoch;
        epoch = control.greeting().epoch();
        ledSince = now;
        return epoch != old;
    }

    boolean mayUse(Leading shard) {
        return shard.epoch() <= epoch && epoch <= shard.latestEpoch();
    }

    void opened(Link below) {
        below.send(new Epoch(epoch), 0);
    }

    boolean admits(Epoch theirs) {
        return theirs.number() == epoch;
    }

    /** A later epoch mostly means that this hub is behind. If it is not, the coordinators began again on empty disks. */
    void refuse(Link below, Epoch theirs, long now) {
        if (theirs.number() < epoch || (control.leader() != null && now - ledSince >= SURE_NANOS)) {
            below.send(new Outdated(), 0);
        }
        below.close();
    }
}
