package dev.knotwork.replication.member;

import java.util.concurrent.TimeUnit;

/**
 * Whether the preferred member keeps falling silent. One that is starved by leading seems well as soon as it has lost the lead,
 * and each handing back then costs its group two elections. See journal/where-the-nights-time-goes.md.
 */
final class Relapses {
    /** A second spell within this time of the last is a relapse, and the lead then stays away for as long. */
    static final long NANOS = TimeUnit.MINUTES.toNanos(1);

    private boolean hasBeenStarved;
    private boolean isStarved;
    private boolean isRelapse;
    private long starvedAt;

    void note(boolean starved, long now) {
        if (starved && !isStarved) {
            isRelapse = hasBeenStarved && now - starvedAt < NANOS;
        }
        isStarved = starved;
        if (starved) {
            hasBeenStarved = true;
            starvedAt = now;
        }
    }

    boolean isRecent(long now) {
        return isRelapse && now - starvedAt < NANOS;
    }
}
