package dev.knotwork.coordinator.member;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import java.util.HashSet;
import java.util.Set;

/**
 * The time in which a new leader gives out no work, so that the hubs can say what they have. It ends early once every
 * hub has spoken, unless one has lately come or gone, since workers may then be on their way between hubs.
 *
 * <p>It does not wait for a hub that is quiet. A leader that was cut off took the hub in its own process with it, and
 * the election has waited out that silence already. To wait again would add the two times together.
 *
 * <p>Under load, a leader can need longer than that to read what the hubs repeat. So it goes on while they keep finishing.
 */
public final class ReclaimGracePeriod {
    private static final int MOST_PERIODS = 3;

    private final Set<Link> awaited = new HashSet<>();
    private final long latestEnd;
    private long earliestEnd;
    private final long nanos;
    private long extendedEnd;
    private boolean heardAnother;
    private boolean over;

    /** @param hubsChangedAt when a hub's link to this member last opened, or closed without a silence before it */
    ReclaimGracePeriod(long nanos, long now, long hubsChangedAt) {
        this.nanos = nanos;
        latestEnd = now + nanos;
        extendedEnd = latestEnd;
        earliestEnd = Math.min(latestEnd, hubsChangedAt + FailureTimes.RECLAIM_NANOS);
    }

    public void greeted(Link hub) {
        awaited.add(hub);
    }

    public void heard(Link hub) {
        heardAnother |= awaited.remove(hub);
    }

    public void lost(Link hub) {
        awaited.remove(hub);
        if (!FailureTimes.isQuiet(hub)) {
            earliestEnd = latestEnd;
        }
    }

    /** As of the last {@link #tick}. */
    public boolean isOver() {
        return over;
    }

    /** Returns when to call it again. */
    public long tick(long now) {
        if (over) {
            return Long.MAX_VALUE;
        }
        if (heardAnother) {
            heardAnother = false;
            extendedEnd = Math.clamp(now + nanos / 2, extendedEnd, latestEnd + (MOST_PERIODS - 1) * nanos);
        }
        long end = awaited.stream().allMatch(FailureTimes::isQuiet) ? earliestEnd : extendedEnd;
        over = now >= end;
        return over ? Long.MAX_VALUE : Math.min(end, now + FailureTimes.CHECK_NANOS);
    }
}
