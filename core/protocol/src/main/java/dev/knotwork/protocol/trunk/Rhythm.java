package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.FrameDraft;

/**
 * Has a switchboard send a busy hub one patient frame for each that it gets. What the shards say between two requests, which
 * is mostly wins, waits for the answers to the next. Each frame then also carries TCP's acknowledgement of the one before.
 *
 * <p>A hub that sends in {@link Rounds} is given one answer a fixed time after each, by when all the shards should have spoken.
 */
final class Rhythm {
    /**
     * The next request is waited for until so many times a message's patience after the last. That is half as much again as
     * the workers' own, which is what spaces the requests.
     */
    private static final int MOST_PATIENCES = 12;

    private static final long MOST_NANOS = 30_000_000;

    /** The longest time from a round to its answer. */
    private static final long GATHER_NANOS = 9_000_000;

    private long askedAt = Long.MIN_VALUE / 2;
    private boolean answered = true;

    /** When the frame that answers the last request is due. */
    private long answerDue = askedAt;

    private long roundAt = askedAt;

    /** How far apart the hub's rounds have been, or 0. */
    private long gap;

    void asked(long now) {
        askedAt = now;
        answered = false;
    }

    /** Bulk has come that waited for the hub's round. The lanes of one round come moments apart. */
    void roundCame(long now) {
        long since = now - roundAt;
        if (since > Rounds.SHORTEST_NANOS / 2) {
            gap = since > 3 * Rounds.LONGEST_NANOS ? 0 : gap + (since - gap) / 4;
            roundAt = now;
        }
    }

    /** The time from a round to its answer. */
    long gatherNanos() {
        return Math.min(gap / 3, GATHER_NANOS);
    }

    /** Until when to keep a shard's message for the answer to a round. If that is not later than now, it has its patience. */
    long keepUntil(long patience, long now) {
        if (!Rounds.isAmple(2 * Math.min(patience, MOST_NANOS))) {
            return now;
        }
        long answerAt = roundAt + gatherNanos();
        return now < answerAt ? answerAt : roundAt + gap + gap / 2;
    }

    /** How long a message from a shard may wait. */
    long patienceFor(long patience, long now) {
        if (patience <= FrameDraft.HURRIED_NANOS || patience >= MOST_NANOS) {
            return patience;
        }
        if (!answered) {
            answered = true;
            answerDue = now + patience;
        }
        return now <= answerDue
                ? patience
                : Math.max(patience, askedAt + Math.min(MOST_PATIENCES * patience, MOST_NANOS) - now);
    }
}
