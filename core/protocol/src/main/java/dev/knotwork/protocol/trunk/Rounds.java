package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.FrameDraft;
import dev.knotwork.protocol.relay.Patience;

/**
 * When a hub sends the bulk of a steady large run to many machines. A packet costs both ends the same whatever it holds, and
 * such a run's windows hide the wait. So its frames leave together, in rounds that grow with the number of machines.
 *
 * <p>A round is a small part of the time for which the bulk has been flowing, so a program that often runs short of work loses
 * little at each turn. See journal/the-slowest-coordinator.md.
 */
final class Rounds {
    /** So many bytes fill a packet, and gain nothing by waiting. */
    static final int PACKET_BYTES = 48 * 1024;

    /** The patience on the trunk of what has already waited. With none it would count as urgent. */
    static final long SPENT_NANOS = 1_000;

    static final long LONGEST_NANOS = 40_000_000;

    /** What each machine adds to a round. At the night's rate a frame then nearly fills a packet. */
    private static final long MACHINE_NANOS = 600_000;

    /** A shorter round saves nothing over the frames' own patience. */
    static final long SHORTEST_NANOS = 5_000_000;

    private static final int STEADY_PARTS = 32;

    /** The flow has ended after so long without bulk, or after a tenth of that if others are short of work. */
    private static final long PAUSE_NANOS = 100_000_000;

    private long bulkAt = Long.MIN_VALUE / 2;
    private long steadySince;
    private long beganAt;
    private long due;

    /** Whether a hub has this much patience only for workers that have more work than their windows take. */
    static boolean isAmple(long hubPatience) {
        return hubPatience >= Patience.BULK;
    }

    /** Some lane has been given messages with this least patience in the present turn. */
    void note(long patience, long now) {
        if (isAmple(patience)) {
            steadySince = now - bulkAt > PAUSE_NANOS ? now : steadySince;
            bulkAt = now;
        } else if (!FrameDraft.isHurried(patience) && now - bulkAt > PAUSE_NANOS / 10) {
            steadySince = now;
            beganAt = now;
            due = now;
        }
    }

    long due() {
        return due;
    }

    /** A round leaves now. Returns whether it was one for which bulk has waited. */
    boolean begin(int machines, long now) {
        boolean hasWaited = due > beganAt;
        long length = Math.min(Math.min(machines * MACHINE_NANOS, LONGEST_NANOS), (now - steadySince) / STEADY_PARTS);
        beganAt = now;
        due = length < SHORTEST_NANOS ? now : now + length;
        return hasWaited;
    }
}
