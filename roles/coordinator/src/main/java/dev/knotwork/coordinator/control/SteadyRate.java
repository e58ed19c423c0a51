package dev.knotwork.coordinator.control;

import java.util.ArrayDeque;

/** How fast a count has grown over the last half minute. Answers come in bursts, so a shorter memory would swing. */
final class SteadyRate {
    private static final long STEP_NANOS = 1_000_000_000;
    private static final int STEPS = 30;

    private record Sample(long count, long at) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    /** The time before the first growth is left out, since it goes to loading the program and filling the cluster. */
    void note(long count, long now) {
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
        return first == null ? 0 : (count - first.count) * 1e9 / Math.max(STEP_NANOS, now - first.at);
    }
}
