package dev.knotwork.worker.core;

/**
 * The parents that a worker had begun before it scattered their siblings. It gets an even share of those back, and would
 * end with more than the others, for good. So it leaves as many tasks unstarted, for thieves, while it has other work.
 */
final class HeadStart {
    /** By then a parent whose callees are quick is back in the queue for a slot. */
    private static final int ROUND_TRIPS = 6;

    private int parents;
    private long backAt;

    void scattered(int parked, Outbox outbox) {
        if (parents == 0) {
            parents = Math.max(0, parked);
            backAt = outbox.now + ROUND_TRIPS * outbox.roundTrip;
        }
    }

    boolean holdsBack(int tasks, int readySteps, long now) {
        if (now >= backAt && readySteps == 0) {
            parents = 0;
        }
        return tasks <= parents;
    }
}
