package dev.knotwork.coordinator.control;

import java.util.ArrayDeque;

/**
 * How fast a count has grown over the last half minute. Answers come in bursts, so a shorter memory would swing. A stall says
 * nothing of the pace to come, so the rate is 0 during one, and is then measured afresh.
 */
final class SteadyRate {
    private static final long STEP_NANOS = 1_000_000_000;
    private static final int STEPS = 30;

    /** A new leader's count jumps as it hears what was done before its time. */
    private static final long CATCH_UP_NANOS = 3 * STEP_NANOS;

    /** A stall is a pause of this length, and of some times the longest that has lately been seen. */
    private static final long STALL_NANOS = 5 * STEP_NANOS;

    private static final int TIMES_USUAL = 3;

    /** A pause is remembered for so many times its length. */
    private static final int TIMES_REMEMBERED = 4;

    private record Sample(double count, long at) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private long latest = -1;
    private boolean hasGrown;
    private long grewAt;
    private long usualPause;
    private long usualUntil = Long.MIN_VALUE;
    private long knownAt = Long.MIN_VALUE;

    private double inherited;
    private long inheritedSteps;
    private long caughtUpAt = Long.MAX_VALUE;

    /** Goes on from the rate that an earlier leader had found after so long. */
    void inherit(double perSecond, long nanos) {
        inherited = perSecond;
        inheritedSteps = Math.clamp(nanos / STEP_NANOS, 1, STEPS - 1);
    }

    /** The time before the first growth is left out, since it goes to loading the program and filling the cluster. */
    void note(long count, long now) {
        if (inherited > 0) {
            caughtUpAt = Math.min(caughtUpAt, now + CATCH_UP_NANOS);
            if (now < caughtUpAt) {
                return;
            }
            for (long ago = inheritedSteps; ago >= 0; ago--) {
                samples.add(new Sample(count - inherited * ago, now - ago * STEP_NANOS));
            }
            inherited = 0;
        }
        if (count != latest) {
            grew(count, now);
        }
        if (samples.size() == 1 && samples.getFirst().count == count) {
            samples.clear();
        }
        if (samples.isEmpty() || now - samples.getLast().at >= STEP_NANOS) {
            samples.add(new Sample(count, now));
        }
        if (samples.size() > STEPS) {
            samples.remove();
        }
    }

    private void grew(long count, long now) {
        if (isStalled(now)) {
            samples.clear();
            knownAt = now + STALL_NANOS;
        }
        if (hasGrown && (now - grewAt > usualPause || now > usualUntil)) {
            usualPause = now - grewAt;
            usualUntil = now + TIMES_REMEMBERED * usualPause;
        }
        hasGrown = latest >= 0;
        latest = count;
        grewAt = now;
    }

    private boolean isStalled(long now) {
        return hasGrown && now - grewAt > Math.max(STALL_NANOS, TIMES_USUAL * usualPause);
    }

    double perSecond(long count, long now) {
        if (isStalled(now) || now < knownAt) {
            return 0;
        }
        Sample first = samples.peekFirst();
        return first == null ? inherited : (count - first.count) * 1e9 / Math.max(STEP_NANOS, now - first.at);
    }
}
