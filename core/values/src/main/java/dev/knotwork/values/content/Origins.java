package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.time.InstantSource;

/**
 * When the results were made that a saved outcome came of, and that would differ if they were made again. Once those are
 * forgotten, it would disagree with their successors. It lies within the stamp, in the form of {@link Stamped} assumptions.
 *
 * <p>The times are {@link Long#MAX_VALUE} where there is none. A worker proposes each, and its shard has {@linkplain #dated the
 * last word}.
 *
 * @param made when it was made itself, if it is such a result
 * @param oldestDraw the same for the oldest ordinary one that it came of
 * @param oldestAnswer the same for first answers, and for ordinary ones that are kept like those
 * @param mending the last of the cluster's before it was given any of those
 * @param isKept whether it is such an ordinary one itself
 * @param isProposed whether no shard has yet seen when it was made
 */
public record Origins(long made, long oldestDraw, long oldestAnswer, long mending, boolean isKept, boolean isProposed) {
    private static final long NEVER = Long.MAX_VALUE;
    public static final Origins NONE = new Origins(NEVER, NEVER, NEVER, NEVER, false);

    /** Those of an earlier release's first answer that may have come of others, of any age. */
    public static final Origins UNKNOWN = new Origins(NEVER, NEVER, 0, 0, false);

    /** No assumptions begin with either of these. */
    private static final byte MARK = -2;

    private static final byte KEPT = -3;

    private static final int BYTES = 1 + 4 * Long.BYTES;

    /** Its length alone tells a note with a proposed time. */
    private static final int PROPOSAL_BYTES = BYTES + 1;

    /**
     * The times before which ordinary results, and first answers, have been forgotten.
     *
     * @param mending the ticket of the last one, before which results of any age may have been lost
     */
    public record Cuts(long results, long firstAnswers, long mending) {}

    private Origins(long made, long oldestDraw, long oldestAnswer, long mending, boolean isKept) {
        this(made, oldestDraw, oldestAnswer, mending, isKept, false);
    }

    /**
     * A value as its shard must save it, which is the same array unless the shard's time takes the place of a proposed one.
     * A late time would let a parent outlast this result, and an early one would end the parent too soon.
     *
     * @param slackMillis how early a proposed time may be
     */
    public static byte[] dated(Key key, byte[] value, InstantSource calendar, long slackMillis) {
        int at = Stamped.startOfAssumptions(value, PROPOSAL_BYTES);
        if (at < 0 || (value[at] != MARK && value[at] != KEPT)) {
            return value;
        }
        long now = calendar.millis();
        long proposed = ByteBuffer.wrap(value).getLong(at + 1);
        // A chunk can have any bytes.
        if ((proposed <= now && proposed >= now - slackMillis) || key.equals(Key.ofContent(value))) {
            return value;
        }
        return ByteBuffer.wrap(value.clone()).putLong(at + 1, now).array();
    }

    public static Origins in(byte[] saved) {
        if (!Stamped.hasAssumptions(saved)) {
            return NONE;
        }
        ByteBuffer in = ByteBuffer.wrap(Stamped.assumptionsOf(saved));
        byte mark = in.get();
        return mark == MARK || mark == KEPT
                ? new Origins(in.getLong(), in.getLong(), in.getLong(), in.getLong(), mark == KEPT)
                : NONE;
    }

    public byte[] around(byte[] outcome) {
        return isEmpty()
                ? outcome
                : Stamped.withAssumptions(
                        outcome,
                        ByteBuffer.allocate(isProposed ? PROPOSAL_BYTES : BYTES)
                                .put(isKept ? KEPT : MARK)
                                .putLong(made)
                                .putLong(oldestDraw)
                                .putLong(oldestAnswer)
                                .putLong(mending)
                                .array());
    }

    public boolean isEmpty() {
        return made == NEVER && oldestDraw == NEVER && oldestAnswer == NEVER;
    }

    public boolean hasDrawn() {
        return made != NEVER;
    }

    public Origins and(Origins other) {
        return new Origins(
                Math.min(made, other.made),
                Math.min(oldestDraw, other.oldestDraw),
                Math.min(oldestAnswer, other.oldestAnswer),
                Math.min(mending, other.mending),
                false);
    }

    public Origins madeAt(long now, boolean keeps) {
        return new Origins(now, oldestDraw, oldestAnswer, mending, keeps, true);
    }

    public Origins withDraw(long time) {
        return time < oldestDraw ? new Origins(made, time, oldestAnswer, mending, isKept) : this;
    }

    public Origins withoutDraws() {
        return new Origins(made, NEVER, oldestAnswer, oldestAnswer == NEVER ? NEVER : mending, isKept);
    }

    /** Whether it came of a result that may have been forgotten or lost. */
    public boolean isBefore(Cuts cuts) {
        return oldestDraw < cuts.results || oldestAnswer < cuts.firstAnswers || mending < cuts.mending;
    }

    /** Those of a result that has been served, and so has outlasted the cuts whatever its times say. */
    public Origins outlasting(Cuts cuts) {
        return new Origins(
                made,
                Math.max(cuts.results, oldestDraw),
                Math.max(cuts.firstAnswers, oldestAnswer),
                Math.max(cuts.mending, mending),
                isKept);
    }

    /** What a caller takes on with this result. */
    public Origins forCaller(Cuts cuts) {
        return new Origins(
                        NEVER,
                        Math.min(isKept ? NEVER : made, oldestDraw),
                        Math.min(isKept ? made : NEVER, oldestAnswer),
                        cuts.mending,
                        false)
                .outlasting(cuts);
    }

    /** The same for a first answer. One that an earlier release saved may be of any age. */
    public Origins forCallerOfFirstAnswer(Cuts cuts) {
        return madeAt(made == NEVER ? 0 : made, true).forCaller(cuts);
    }
}
