package dev.knotwork.protocol;

import java.util.List;

/**
 * Where a run's time went. The control log keeps it as JSON, so the names of its components are part of that format.
 *
 * @param busyNanos the run's time on slots in each period since it opened
 * @param slots the most that it could have had
 * @param path the longest call, and from there on the call that each waited longest for
 * @param slowest by their own time, for each function
 */
public record Profile(
        long periodNanos, List<Long> busyNanos, int slots, List<TimedCall> path, List<TimedCall> slowest) {
    public static final Profile NONE = new Profile(0, List.of(), 0, List.of(), List.of());

    /** For somebody who may not look into the run. */
    public Profile withoutArguments() {
        return new Profile(
                periodNanos,
                busyNanos,
                slots,
                path.stream().map(TimedCall::withoutArguments).toList(),
                slowest.stream().map(TimedCall::withoutArguments).toList());
    }
}
