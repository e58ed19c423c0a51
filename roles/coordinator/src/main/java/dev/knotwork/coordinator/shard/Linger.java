package dev.knotwork.coordinator.shard;

import dev.knotwork.protocol.relay.Patience;

/**
 * When a shard's next Raft entry is due. An entry costs the group milliseconds of CPU however small it is.
 *
 * <p>No patience means that a slot is idle, and then the entry is due at once. Otherwise entries are spaced out, and more
 * so the longer it is since a slot was idle. If a gap starves the workers, it has thus cost a small part of the time
 * that they were busy, and the gaps start again from nothing. A chain of calls beside other work gets its entry at once
 * too, and leaves the gaps as they are.
 *
 * <p>Among a hundred busy workers, some one is always short of work. So a few values with little patience, in a crowd of
 * others, only narrow the gaps.
 */
final class Linger {
    private static final long MOST_NANOS = 320_000_000;

    /** The most that a slow group adds to the wait, whatever the workers can afford. */
    private static final long SLOW_NANOS = 80_000_000;

    /** A gap is at most one part in so many of the time since a slot was idle. */
    private static final int STEADY_PARTS = 32;

    /** The longest gap between entries for workers with this much patience, who have many round trips of work. */
    private static final long AMPLE_GAP_NANOS = 120_000_000;

    private static final long AMPLE_PATIENCE_NANOS = 4_000_000;

    /** The longest gap for those with less. */
    private static final long BRISK_GAP_NANOS = 20_000_000;

    /** The longest gap for a few of those, when the last entry and the next have this many patient values for each. */
    private static final long CROWDED_GAP_NANOS = 40_000_000;

    private static final int CROWD_FOR_EACH = 4;
    private static final int LEAST_CROWD = 1024;

    /** With fewer workers, one that waits is too large a part of the cluster. */
    private static final int LEAST_SENDERS = 16;

    private static final long NEVER = Long.MAX_VALUE;

    /** The least patience heard in this turn of the loop. */
    private long patience = NEVER;

    private long due = NEVER;
    private long idleAt;
    private long sentAt;

    /** How long an entry has been taking. */
    private long appendNanos;

    /** By how much the patient values outweigh the others: those queued, and those of the last entry. */
    private long crowd;

    private long lastCrowd;
    private int senders;

    /** Whether a hurried value has come in this turn. */
    private boolean hurried;

    Linger(long now) {
        idleAt = now;
        sentAt = now;
    }

    /** So many more workers send sections, or fewer. */
    void addSenders(int count) {
        senders += count;
    }

    /** A hub with this much patience waits for a value that may be queued. */
    void hurry(long hubPatience) {
        long own = Patience.ofWorkers(Math.min(hubPatience, MOST_NANOS));
        patience = Math.min(patience, own);
        hurried |= own == Patience.AT_ONCE;
        crowd += own >= AMPLE_PATIENCE_NANOS ? 1 : -CROWD_FOR_EACH;
    }

    /** When the queued values should leave. Call it once in each turn. */
    long due(long now) {
        boolean isCrowded =
                senders >= LEAST_SENDERS && crowd + (now - sentAt < AMPLE_GAP_NANOS ? lastCrowd : 0) >= LEAST_CROWD;
        if (patience < AMPLE_PATIENCE_NANOS && isCrowded && !hurried) {
            due = Math.min(due, sentAt + Math.min(CROWDED_GAP_NANOS, (now - idleAt) / STEADY_PARTS));
        } else if (patience == 0) {
            idleAt = now;
            due = now;
        } else if (patience <= Patience.AT_ONCE) {
            due = now;
        } else if (patience != NEVER) {
            long wait = Math.clamp(2 * patience, Math.min(2 * appendNanos, SLOW_NANOS), MOST_NANOS);
            long widest = patience >= AMPLE_PATIENCE_NANOS ? AMPLE_GAP_NANOS : BRISK_GAP_NANOS;
            long gap = Math.min(widest, (now - idleAt) / STEADY_PARTS);
            due = Math.min(due, Math.max(now + wait, sentAt + gap));
        }
        patience = NEVER;
        hurried = false;
        return due;
    }

    void sent(long now) {
        sentAt = now;
        lastCrowd = crowd;
        crowd = 0;
    }

    /** No value is queued, so nobody's hurry concerns the next. */
    void emptied() {
        due = NEVER;
    }

    /** An entry was applied this long after it left. */
    void took(long nanos) {
        appendNanos += (Math.min(nanos, SLOW_NANOS) - appendNanos) / 8;
    }
}
