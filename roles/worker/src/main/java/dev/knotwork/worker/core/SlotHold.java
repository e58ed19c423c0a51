package dev.knotwork.worker.core;

/**
 * Decides when a slot that comes free is kept for lost work. A lost call is a few round trips away while the control
 * leader has it, and so is each call that it makes. Where slots seldom come free, new work must not take one meanwhile.
 */
final class SlotHold {
    /** With no slot free for this long, the next is worth keeping. */
    private static final long JAMMED_NANOS = 250_000_000;

    /** A slot is kept this long after lost work last came, and no longer than the limit in all. */
    private static final long HOLD_NANOS = 150_000_000;

    private static final long LIMIT_NANOS = 1_000_000_000;

    private long movedAt;
    private long jammedAt;
    private long until;
    private long now;

    /**
     * @param stuck see {@link Engine#isStuck}
     * @param waiting some lost work waits, here or with the control leader
     * @param cameAt when lost work last came here
     */
    void update(long time, boolean stuck, boolean waiting, long cameAt) {
        now = time;
        movedAt = stuck ? movedAt : now;
        if (isJammed()) {
            jammedAt = now;
            until = waiting ? now + HOLD_NANOS : 0;
        } else if (isOn()) {
            until = Math.min(Math.max(until, cameAt + HOLD_NANOS), jammedAt + LIMIT_NANOS);
        }
    }

    boolean isJammed() {
        return now - movedAt >= JAMMED_NANOS;
    }

    boolean isOn() {
        return now < until;
    }
}
