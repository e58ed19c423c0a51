package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Loop;

/**
 * Keeps a search of all pending keys to half of a loop's time. A large loss asks for a hundred such searches at once, and those
 * that come during a rest can share one. See journal/a-storm-of-leaders.md.
 */
public final class Rest {
    /** The process may have been frozen in the middle of a search. */
    private static final long MOST_NANOS = FailureTimes.RECLAIM_NANOS;

    private long until = Long.MIN_VALUE;

    /** Runs the search unless it is resting, and then rests for as long as that took. Returns when to try again, if at all. */
    public long runOrPutOff(Loop loop, Runnable search) {
        long began = loop.now();
        if (began < until) {
            return until;
        }
        search.run();
        long ended = loop.now();
        until = ended + Math.min(ended - began, MOST_NANOS);
        return Long.MAX_VALUE;
    }
}
