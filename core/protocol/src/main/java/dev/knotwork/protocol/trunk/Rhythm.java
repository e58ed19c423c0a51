package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.FrameDraft;

/**
 * Has a switchboard send a busy hub one patient frame for each that it gets. What the shards say between two requests, which
 * is mostly wins, waits for the answers to the next. Each frame then also carries TCP's acknowledgement of the one before.
 */
final class Rhythm {
    /**
     * The next request is waited for until so many times a message's patience after the last. That is half as much again as
     * the workers' own, which is what spaces the requests.
     */
    private static final int MOST_PATIENCES = 12;

    private static final long MOST_NANOS = 30_000_000;

    private long askedAt = Long.MIN_VALUE / 2;
    private boolean answered = true;

    /** When the frame that answers the last request is due. */
    private long answerDue = askedAt;

    void asked(long now) {
        askedAt = now;
        answered = false;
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
