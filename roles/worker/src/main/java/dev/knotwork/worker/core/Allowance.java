package dev.knotwork.worker.core;

/** A rate, with a burst. It can be overdrawn by a little, so that one who keeps asking gets nothing, and one who stops soon does. */
final class Allowance {
    private final long nanosEach;
    private final long burstNanos;
    private long paidAt;

    Allowance(long nanosEach, int burst) {
        this.nanosEach = Math.max(1, nanosEach);
        burstNanos = this.nanosEach * burst;
    }

    boolean hasRoom(long now) {
        return paidAt - now < burstNanos;
    }

    void spend(long now) {
        paidAt = Math.min(Math.max(paidAt, now) + nanosEach, now + burstNanos + burstNanos / 4);
    }
}
