package dev.knotwork.hub;

import static dev.knotwork.protocol.FailureTimes.LATE_NANOS;
import static dev.knotwork.protocol.FailureTimes.QUIET_NANOS;

import dev.knotwork.protocol.NodeMessage.Blocked;

/**
 * What a hub does about a shard's leader that it does not hear.
 *
 * <p>The fault may lie between the two, and other hubs may do better. So the hub first stops drawing work, and then hands
 * back its top-level calls. But more often the leader is lost to all. Then both steps only do harm, to calls that need
 * other shards, and by dealing every call again. The control leader hears from every hub, and says which case it is.
 */
final class ShardSilence {
    private final Upstream control;
    private final Runnable onChange;
    private final Runnable handBack;
    private boolean late;
    private boolean everywhere;
    private boolean handedBack;

    /** Whether the control leader has heard the hubs out. Until then it says nothing of other hubs. */
    private boolean isJudging;

    /** Until when no other hub is known to do better. */
    private long noBetterUntil = Long.MIN_VALUE;

    /** When the control leader was told that a shard is late. */
    private long toldAt;

    /** @param onChange runs when {@link #isBlocked} has changed */
    ShardSilence(Upstream control, Runnable onChange, Runnable handBack) {
        this.control = control;
        this.onChange = onChange;
        this.handBack = handBack;
    }

    /** Whether the hub should draw no work. */
    boolean isBlocked() {
        return late && !everywhere;
    }

    /** Whether its workers and clients would miss a leader at any other hub too. To move would only crowd them there. */
    boolean isAsGoodAsAny(long now) {
        return now < noBetterUntil && control.silence(now) < LATE_NANOS;
    }

    /** @param silence the longest that a shard's leader has not been heard */
    void tick(long silence, long now) {
        if (late != (silence >= LATE_NANOS)) {
            late = !late;
            handedBack = false;
            tell(now);
            onChange.run();
        }
        // A control leader that is not heard deals this hub's calls again by itself.
        boolean judged =
                isJudging && now - toldAt >= (QUIET_NANOS - LATE_NANOS) * 3 / 4 && control.silence(now) < LATE_NANOS;
        if (isBlocked() && silence >= QUIET_NANOS && judged && !handedBack) {
            handedBack = true;
            handBack.run();
        }
    }

    void heard(Blocked all, long now) {
        everywhere = all.now();
        // Hubs find a new leader at slightly different times, which is no reason to hand calls back.
        toldAt = now;
        noBetterUntil = all.everyHub() ? Long.MAX_VALUE : Math.min(noBetterUntil, now + QUIET_NANOS);
        onChange.run();
    }

    /** The control leader has begun to deal. */
    void heardRuns(long now) {
        toldAt = isJudging ? toldAt : now;
        isJudging = true;
    }

    void newControlLeader(long now) {
        isJudging = false;
        heard(new Blocked(false), now);
        tell(now);
    }

    private void tell(long now) {
        toldAt = now;
        control.send(new Blocked(late), 0);
    }
}
