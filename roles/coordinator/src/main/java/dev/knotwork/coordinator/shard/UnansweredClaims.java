package dev.knotwork.coordinator.shard;

import dev.knotwork.protocol.relay.KeyQueue;

/**
 * The claims that a shard has put off, oldest first.
 *
 * <p>Every worker's window can end up here. If all were granted together, their commits would return together, and
 * queue in the hubs ahead of other runs'. So all claims are let out at up to twice the rate at which results are saved.
 */
final class UnansweredClaims {
    /** The most that are let out at once. */
    static final int BURST = 32_768;

    /** One is let out in this time even if nothing is saved, since calls may be long. */
    private static final long CLAIM_NANOS = 5_000;

    private static final int BLOCK_KEYS = 64;

    interface Taker {
        /**
         * Returns how many it has granted. The others have been given up meanwhile, and hold nobody back.
         *
         * @param keys the high and the low half of a few dozen keys in turn, up to {@code length}
         */
        int take(long[] keys, int length);
    }

    private final KeyQueue queue = new KeyQueue();
    private final long[] block = new long[2 * BLOCK_KEYS];
    private long credit = BURST;
    private long creditedAt;

    /** Whether a new claim may be granted at once, which it then counts. */
    boolean letsPass() {
        boolean passes = queue.isEmpty() && credit > 0;
        credit -= passes ? 1 : 0;
        return passes;
    }

    void add(long high, long low) {
        queue.add(high, low);
    }

    void saved(int results) {
        credit = Math.min(BURST, credit + 2L * results);
    }

    /** Lets out as many as it may. Returns when to call it again. */
    long release(long now, Taker taker) {
        long earned = (now - creditedAt) / CLAIM_NANOS;
        creditedAt += earned * CLAIM_NANOS;
        credit = Math.min(BURST, credit + earned);
        for (int taken = 0; taken < BURST && credit > 0 && !queue.isEmpty(); taken += BLOCK_KEYS) {
            credit -= taker.take(block, queue.take(block));
        }
        return queue.isEmpty() ? Long.MAX_VALUE : now + 4 * BLOCK_KEYS * CLAIM_NANOS;
    }
}
