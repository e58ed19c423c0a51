package dev.knotwork.code.hooks;

import java.time.Duration;

/**
 * Says that a routine is called by {@code contain}, or beneath it. It has the usual keys, but its harms are tried again alone.
 *
 * @param millis the CPU time that each of its calls may use, or 0 if there is no limit
 * @param outerMillis the same for the {@code contain}s further up, which is in no key
 * @param onlyLooks it is called to explain a past run, so that not even a door with {@code atOnce} may read ahead of its turn
 */
public record Watch(long millis, long outerMillis, boolean onlyLooks) {
    public static final Watch UNLIMITED = new Watch(0, 0, false);
    public static final Watch LOOKING = new Watch(0, 0, true);

    private static final Duration LONGEST = Duration.ofDays(36_500);

    /** @throws IllegalArgumentException unless it is positive */
    public static Watch of(Duration limit) {
        if (!limit.isPositive()) {
            throw new IllegalArgumentException("The limit of contain must be positive, and is " + limit);
        }
        return limit.compareTo(LONGEST) > 0 ? UNLIMITED : new Watch(Math.max(1, limit.toMillis()), 0, false);
    }

    /** The shortest limit that applies, or 0. */
    public long shortestMillis() {
        return outerMillis > 0 ? outerMillis : millis;
    }

    /** The same limit, for a {@code contain} beneath another. The outer limit is kept only if it is shorter. */
    public Watch beneath(Watch outer) {
        long above = outer.shortestMillis();
        return new Watch(millis, millis == 0 || above < millis ? above : 0, outer.onlyLooks);
    }

    /** Its text in a routine's name, which {@link #parse} reads. */
    @Override
    public String toString() {
        return millis + "-" + outerMillis + (onlyLooks ? "?" : "");
    }

    public static Watch parse(String text) {
        String[] limits = text.replace("?", "").split("-", -1);
        return new Watch(Long.parseLong(limits[0]), Long.parseLong(limits[1]), text.endsWith("?"));
    }
}
