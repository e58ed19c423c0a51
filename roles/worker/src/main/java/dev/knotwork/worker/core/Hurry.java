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

    /**
     * A run becomes large by keeping up a quarter of that rate for seconds, and stays so while it has lately had this many calls
     * under way for each slot. One that a slow shard holds back sends little too, and must not then pass the line.
     */
    private static final int LARGE_CALLS = 64;

    private static final long LATELY_NANOS = 200_000_000;

    /**
     * The least patience of a large run between machines. When it is short of work and every worker sends at once, thin frames and
     * log entries cost the servers as much as ten times the load would.
     */
    private static final long LEAST_LARGE_NANOS = 2_000_000;

    /** That grows with the round trip, which thin frames lengthen, so a full server gets fewer. */
    private static final int PARTS_OF_TRIP = 8;

    private static final long MOST_LARGE_NANOS = 20_000_000;

    private final Outbox outbox;
    private final int slots;
    private final Allowance lasting;
    private boolean isLarge;
    private long largeUntil;
    private final Allowance own;
    private final Series series = new Series();
    private Allowance user;

    Hurry(Outbox outbox, int slots) {
        this.outbox = outbox;
        this.slots = slots;
        lasting = new Allowance(4 * RUN_NANOS / slots, 4 * RUN_BURST);
        own = new Allowance(RUN_NANOS / slots, RUN_BURST);
        user = ofUser(slots);
    }

    static Allowance ofUser(int slots) {
        return new Allowance(RUN_NANOS / slots / USER_RUNS, USER_RUNS * RUN_BURST);
    }

    void drawOn(Allowance ofUser) {
        user = ofUser;
    }

    /** Comes in each turn, with how many calls await a server's answer. Returns the least patience that the run should have. */
    long leastPatience(int underWay) {
        isLarge = underWay > LARGE_CALLS * slots && (isLarge || !lasting.hasRoom(outbox.now));
        if (isLarge) {
            largeUntil = outbox.now + LATELY_NANOS;
        }
        return isKeptPatient() ? Math.clamp(outbox.roundTrip / PARTS_OF_TRIP, LEAST_LARGE_NANOS, MOST_LARGE_NANOS) : 0;
    }

    boolean isKeptPatient() {
        return outbox.now < largeUntil && !outbox.local;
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
        boolean hurried = now >= largeUntil && own.hasRoom(now) && 4 * patience < outbox.roundTrip && user.hasRoom(now);
        own.spend(now);
        lasting.spend(now);
        if (hurried) {
            user.spend(now);
            return Patience.AT_ONCE;
        }
        return outbox.busy ? Math.max(patience, LEAST_BESIDE_NANOS) : patience;
    }
}
