package dev.knotwork.coordinator.control;

import java.util.ArrayDeque;

/** How fast a count has grown over the last half minute. Answers come in bursts, so a shorter memory would swing. */
final class SteadyRate {
    private static final long STEP_NANOS = 1_000_000_000;
    private static final int STEPS = 30;

    /** A new leader's count jumps as it hears what was done before its time. */
    private static final long CATCH_UP_NANOS = 3 * STEP_NANOS;

    private record Sample(double count, long at) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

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

    double perSecond(long count, long now) {
        Sample first = samples.peekFirst();
        return first == null ? inherited : (count - first.count) * 1e9 / Math.max(STEP_NANOS, now - first.at);
    }
}
