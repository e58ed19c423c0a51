package dev.knotwork.code.hooks;

import java.time.Duration;

/**
 * Says that a routine is called by {@code contain}, or beneath it. It has the usual keys, but its harms are tried again alone.
 *
 * @param millis the CPU time that each of its calls may use, or 0 if there is no limit
 * @param onlyLooks it is called to explain a past run, so that not even a door with {@code atOnce} may read ahead of its turn
 */
public record Watch(long millis, boolean onlyLooks) {
    public static final Watch UNLIMITED = new Watch(0, false);
    public static final Watch LOOKING = new Watch(0, true);

    private static final Duration LONGEST = Duration.ofDays(36_500);

    /** @throws IllegalArgumentException unless it is positive */
    public static Watch of(Duration limit) {
        if (!limit.isPositive()) {
            throw new IllegalArgumentException("The limit of contain must be positive, and is " + limit);
        }
        return limit.compareTo(LONGEST) > 0 ? UNLIMITED : new Watch(Math.max(1, limit.toMillis()), false);
    }

    /** Its text in a routine's name, which {@link #parse} reads. */
    @Override
    public String toString() {
        return millis + (onlyLooks ? "?" : "");
    }

    public static Watch parse(String text) {
        return new Watch(Long.parseLong(text.replace("?", "")), text.endsWith("?"));
    }
}
