package dev.knotwork.stress;

/**
 * Chooses one made-up firm. It is the first argument of every call.
 *
 * @param cost about how many microseconds of CPU a position takes
 * @param asleep calls sleep in place of their work, so that one core can stand for many
 */
public record Model(long seed, int portfolios, int cost, boolean asleep) {
    /** How long a round of work takes when it is slept through. */
    public static final double SLEEP_NANOS_PER_ROUND = 1.67;

    public Model(long seed, int portfolios, int cost) {
        this(seed, portfolios, cost, false);
    }
}
