package dev.knotwork.code.hooks;

import java.time.Duration;

/**
 * Says that a routine is called by {@code contain}, or beneath it. It has the usual keys, but its harms are tried again alone.
 *
 * @param millis the CPU time that each of its calls may use, or 0 if there is no limit
 */
public record Watch(long millis) {
    public static final Watch UNLIMITED = new Watch(0);

    private static final Duration LONGEST = Duration.ofDays(36_500);

    /** @throws IllegalArgumentException unless it is positive */
    public static Watch of(Duration limit) {
        if (!limit.isPositive()) {
            throw new IllegalArgumentException("The limit of contain must be positive, and is " + limit);
        }
        return limit.compareTo(LONGEST) > 0 ? UNLIMITED : new Watch(Math.max(1, limit.toMillis()));
    }
}
