package dev.knotwork.worker.core;

import dev.knotwork.protocol.relay.Patience;

/**
 * Decides which of a run's messages are {@linkplain dev.knotwork.protocol.FrameDraft hurried}, and so pass other runs' bulk all the
 * way to the disk and back.
 *
 * <p>A run is hurried while it sends little, and would have nothing to do before an ordinary answer came. Each user has an
 * allowance too, so that nobody's many small runs can fill the way for the others.
 */
final class Hurry {
    /** A run may send so many messages at once, which is enough for a wide {@code map}, and then one in this time for each slot. */
    private static final int RUN_BURST = 2048;

    private static final long RUN_NANOS = 1_000_000;

    /** A user may hurry as much as so many runs. */
    private static final int USER_RUNS = 4;

    /** What a run that sends much has beside a busy one. With none it would have that one's frames sent at once too. */
    private static final long LEAST_BESIDE_NANOS = 500_000;

    /** A rate of messages, with a burst. */
    static final class Allowance {
        private final long messageNanos;
        private final long burstNanos;
        private long paidAt;

        private Allowance(int runs, int slots) {
            messageNanos = Math.max(1, RUN_NANOS / slots / runs);
            burstNanos = messageNanos * runs * RUN_BURST;
        }

        static Allowance ofUser(int slots) {
            return new Allowance(USER_RUNS, slots);
        }

        private boolean hasRoom(long now) {
            return paidAt - now < burstNanos;
        }

        /** It can be overdrawn by a little, so that one who keeps sending gets nothing, and one who stops soon does. */
        private void spend(long now) {
            paidAt = Math.min(Math.max(paidAt, now) + messageNanos, now + burstNanos + burstNanos / 4);
        }
    }

    private final Outbox outbox;
    private final Allowance own;
    private Allowance user;

    Hurry(Outbox outbox, int slots) {
        this.outbox = outbox;
        own = new Allowance(1, slots);
        user = Allowance.ofUser(slots);
    }

    void drawOn(Allowance ofUser) {
        user = ofUser;
    }

    /**
     * Counts a message, and returns the patience with which to send it.
     *
     * @param patience the run's, which is a quarter of the work that it has in hand
     */
    long patienceFor(long patience) {
        long now = outbox.now;
        boolean hurried = own.hasRoom(now) && 4 * patience < outbox.roundTrip && user.hasRoom(now);
        own.spend(now);
        if (hurried) {
            user.spend(now);
            return Patience.AT_ONCE;
        }
        return outbox.busy ? Math.max(patience, LEAST_BESIDE_NANOS) : patience;
    }
}
