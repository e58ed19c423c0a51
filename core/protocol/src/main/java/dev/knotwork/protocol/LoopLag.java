package dev.knotwork.protocol;

import java.util.Arrays;

/** An upper bound on {@link Loop#lagNanos}, from the regular sweeps of a loop. */
public final class LoopLag {
    private static final long SLACK_NANOS = 10_000_000;
    private static final int SWEEPS = 10;

    private final long[] lags = new long[SWEEPS];
    private final long interval;
    private int next;

    /** @param interval the time between the sweeps of a loop that nothing holds up */
    public LoopLag(long interval) {
        this.interval = interval;
    }

    /**
     * @param gap the time since the last sweep
     * @param known a delay that is known otherwise, such as the age of a queue
     */
    public void swept(long gap, long known) {
        lags[next] = lagIn(gap) + known;
        next = (next + 1) % SWEEPS;
    }

    /** @param gap the time since the last sweep */
    public long nanos(long gap) {
        return Arrays.stream(lags).sum() + lagIn(gap);
    }

    /** Whatever has made a sweep late may have begun just after the one before. */
    private long lagIn(long gap) {
        return gap > interval + SLACK_NANOS ? gap : 0;
    }
}
