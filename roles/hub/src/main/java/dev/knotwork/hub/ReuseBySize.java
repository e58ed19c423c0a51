package dev.knotwork.hub;

import dev.knotwork.protocol.CommitGate;

/**
 * Guesses which of the results that a hub's own workers compute will be asked for again. Most never are, and caching
 * them all would push out those that are. A hub cannot see a key's function, but one function's results tend to have one
 * size. So each request for a saved value earns a few places in the cache for new values of the same size.
 */
final class ReuseBySize {
    private static final int PLACES_PER_REQUEST = 4;
    private static final int MOST_PLACES = 10_000;

    private final int[] places = new int[CommitGate.LARGE_BYTES];

    /** Someone has asked for a saved value. */
    void requested(int valueBytes) {
        if (valueBytes < places.length) {
            places[valueBytes] = Math.min(MOST_PLACES, places[valueBytes] + PLACES_PER_REQUEST);
        }
    }

    /** Whether to cache a small new value, which uses up a place. */
    boolean admits(int valueBytes) {
        boolean admitted = places[valueBytes] > 0;
        places[valueBytes] -= admitted ? 1 : 0;
        return admitted;
    }
}
