package dev.knotwork.worker.core;

/**
 * Picks the bodies of a busy run that are hurried because they make calls one after another. Such a body may be what the run
 * ends with, and at the run's own pace each of its calls would wait behind a whole window, twice.
 *
 * <p>Each hurried call costs a log entry of its own. So only a few bodies are picked, and the more there are, the longer
 * one must have gone on.
 */
final class Series {
    static final int LEAST_WAITS = 3;
    private static final int MOST_WAITS = 1 << 20;
    private static final long HALVING_NANOS = 2_000_000_000;

    private final Allowance picks = new Allowance(1_000_000_000, 4);
    private final Allowance calls = new Allowance(1_000_000, 16);
    private int waits = LEAST_WAITS;
    private long changedAt;

    /** Counts a request, and returns whether it is hurried. */
    boolean goesOn(Request request, long now) {
        if (!request.frame.isHurried() && !pick(request.earlierWaits(), now)) {
            return false;
        }
        boolean hasRoom = calls.hasRoom(now);
        calls.spend(now);
        return hasRoom;
    }

    private boolean pick(int earlierWaits, long now) {
        if (now - changedAt >= HALVING_NANOS) {
            waits = Math.max(LEAST_WAITS, waits >> Math.min(20, (now - changedAt) / HALVING_NANOS));
            changedAt = now;
        }
        if (earlierWaits < waits) {
            return false;
        }
        if (picks.hasRoom(now)) {
            picks.spend(now);
            return true;
        }
        waits = Math.min(MOST_WAITS, 2 * waits);
        changedAt = now;
        return false;
    }
}
