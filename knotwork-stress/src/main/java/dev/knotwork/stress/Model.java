package dev.knotwork.stress;

/**
 * Chooses one made-up firm. It is the first argument of every call.
 *
 * @param cost about how many microseconds of CPU a position takes
 */
public record Model(long seed, int portfolios, int cost) {}
