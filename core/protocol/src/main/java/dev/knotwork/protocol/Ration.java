package dev.knotwork.protocol;

/** Lets something be spent at a steady rate, and half a second's worth at once. */
public final class Ration {
    private static final long BURST_NANOS = 500_000_000;

    private final long nanosEach;
    private long spentUntil = Long.MIN_VALUE;

    public Ration(long perSecond) {
        nanosEach = 1_000_000_000 / perSecond;
    }

    public boolean hasSome(long now) {
        return spentUntil <= now + BURST_NANOS;
    }

    /** It may be more than is left, which is then owed. */
    public void spend(long amount, long now) {
        spentUntil = Math.max(spentUntil, now) + nanosEach * amount;
    }
}
