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

    private final Outbox outbox;
    private final Allowance own;
    private final Series series = new Series();
    private Allowance user;

    Hurry(Outbox outbox, int slots) {
        this.outbox = outbox;
        own = new Allowance(RUN_NANOS / slots, RUN_BURST);
        user = ofUser(slots);
    }

    static Allowance ofUser(int slots) {
        return new Allowance(RUN_NANOS / slots / USER_RUNS, USER_RUNS * RUN_BURST);
    }

    void drawOn(Allowance ofUser) {
        user = ofUser;
    }

    /** Decides whether a request and its frame are hurried as a {@link Series}. */
    boolean review(Request request) {
        Attempt frame = request.frame;
        if (!frame.isHurried() && (request.earlierWaits() < Series.LEAST_WAITS || frame.run.window.patience == 0)) {
            return false;
        }
        request.isHurried = user.hasRoom(outbox.now) && series.goesOn(request, outbox.now);
        frame.hurried = request.isHurried;
        if (request.isHurried) {
            user.spend(outbox.now);
        }
        return request.isHurried;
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
