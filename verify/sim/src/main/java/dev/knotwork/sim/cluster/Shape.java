package dev.knotwork.sim.cluster;

import static dev.knotwork.sim.net.Clock.MICROS;
import static dev.knotwork.sim.net.Clock.MILLIS;

import dev.knotwork.sim.net.Clock;

/**
 * A cluster's size and settings. It always has five coordinators.
 *
 * @param stripes how many machines each coordinator has
 * @param shards how many each stripe has
 * @param hubs how many separate ones
 * @param budgetBytes each worker's memory for calls in flight
 * @param cachedResults how many each worker keeps
 */
public record Shape(
        int workers,
        int slots,
        int hubs,
        long roundTrip,
        long budgetBytes,
        int cachedResults,
        int stripes,
        int shards) {
    public Shape(int workers, int slots, int hubs, long roundTrip, long budgetBytes, int cachedResults) {
        this(workers, slots, hubs, roundTrip, budgetBytes, cachedResults, 1, World.SHARDS);
    }

    /** One-slot workers on separate machines, with a hub for every eighty. */
    public static Shape of(int workers) {
        return new Shape(workers, 1, workers / 80, 1500 * MICROS, 300 << 20, 10_000);
    }

    public Shape withBudget(long bytes) {
        return new Shape(workers, slots, hubs, roundTrip, bytes, cachedResults, stripes, shards);
    }

    public Shape withStripes(int count) {
        return new Shape(workers, slots, hubs, roundTrip, budgetBytes, cachedResults, count, shards);
    }

    public static Shape random(Clock clock, int workers) {
        return new Shape(
                workers,
                (int) clock.spread(1, 6),
                workers / 80 + (clock.oneIn(2) ? clock.random.nextInt(4) : 0),
                clock.spread(100 * MICROS, 10 * MILLIS),
                clock.spread(64 << 10, 300 << 20),
                (int) clock.spread(1, 10_000) - 1);
    }
}
