package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.time.InstantSource;

/**
 * When the first answers were made that a saved outcome came of. Once those are freed or lost, it would disagree with their
 * successors. It lies within the stamp, in the form of {@link Stamped} assumptions.
 *
 * <p>The times are {@link Long#MAX_VALUE} where there is none. A worker proposes each, and its shard has {@linkplain #dated the
 * last word}.
 *
 * @param made when it was made itself, if it is a first answer
 * @param oldestAnswer the same for the oldest one that it came of
 * @param newestAnswer the same for the newest one, or 0
 * @param mending the last of the cluster's before it was given any of those
 * @param isProposed whether no shard has yet seen when it was made
 */
public record Origins(long made, long oldestAnswer, long newestAnswer, long mending, boolean isProposed) {
    private static final long NEVER = Long.MAX_VALUE;
    public static final Origins NONE = new Origins(NEVER, NEVER, 0, NEVER);

    /** Those of an earlier release's outcome that may have come of first answers of any age. */
    public static final Origins UNKNOWN = new Origins(NEVER, 0, 0, 0);

    /** No assumptions begin with this, or with the next. */
    private static final byte MARK = -2;

    /** Earlier releases gave this one to some ordinary results that drew random numbers. */
    private static final byte KEPT = -3;

    private static final int BYTES = 1 + 4 * Long.BYTES;

    /** Its length alone tells a note with a proposed time. */
    private static final int PROPOSAL_BYTES = BYTES + 1;

    /**
     * @param firstAnswers the time before which they have been freed
     * @param mending the ticket of the last one, before which results of any age may have been lost
     */
    public record Cuts(long firstAnswers, long mending) {}

    private Origins(long made, long oldestAnswer, long newestAnswer, long mending) {
        this(made, oldestAnswer, newestAnswer, mending, false);
    }

    /**
     * A value as its shard must save it, which is the same array unless the shard's time takes the place of a proposed one.
     * A late time would let a parent outlast this result, and an early one would end the parent too soon.
     *
     * @param slackMillis how early a proposed time may be
     */
    public static byte[] dated(Key key, byte[] value, InstantSource calendar, long slackMillis) {
        int at = Stamped.startOfAssumptions(value, PROPOSAL_BYTES);
        if (at < 0 || value[at] != MARK) {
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
        if (mark != MARK && mark != KEPT) {
            return NONE;
        }
        long made = in.getLong();
        long newest = Math.max(0, -in.getLong()); // It is negated, since earlier releases kept another time here.
        Origins read = new Origins(made, in.getLong(), newest, in.getLong());
        return read.isEmpty() ? UNKNOWN : read;
    }

    public byte[] around(byte[] outcome) {
        return isEmpty()
                ? outcome
                : Stamped.withAssumptions(
                        outcome,
                        ByteBuffer.allocate(isProposed ? PROPOSAL_BYTES : BYTES)
                                .put(MARK)
                                .putLong(made)
                                .putLong(newestAnswer == 0 ? NEVER : -newestAnswer)
                                .putLong(oldestAnswer)
                                .putLong(mending)
                                .array());
    }

    public boolean isEmpty() {
        return made == NEVER && oldestAnswer == NEVER;
    }

    public Origins and(Origins other) {
        return new Origins(
                Math.min(made, other.made),
                Math.min(oldestAnswer, other.oldestAnswer),
                Math.max(newestAnswer, other.newestAnswer),
                Math.min(mending, other.mending));
    }

    public Origins madeAt(long now) {
        return new Origins(now, oldestAnswer, newestAnswer, mending, true);
    }

    /** Whether it came of a first answer that may have been freed or lost. */
    public boolean isBefore(Cuts cuts) {
        return oldestAnswer < cuts.firstAnswers || mending < cuts.mending;
    }

    /** Those of a result that has been served, and so has outlasted the cuts whatever its times say. */
    public Origins outlasting(Cuts cuts) {
        return new Origins(
                made, Math.max(cuts.firstAnswers, oldestAnswer), newestAnswer, Math.max(cuts.mending, mending));
    }

    /** What a caller takes on with this ordinary result. */
    public Origins forCaller(Cuts cuts) {
        return new Origins(NEVER, oldestAnswer, newestAnswer, cuts.mending).outlasting(cuts);
    }

    /** The same for a first answer. One that an earlier release saved may be of any age. */
    public Origins forCallerOfFirstAnswer(Cuts cuts) {
        long own = made == NEVER ? 0 : made;
        return new Origins(NEVER, Math.min(own, oldestAnswer), Math.max(own, newestAnswer), mending).forCaller(cuts);
    }

    /** Whether they are those of a first answer, or of a failure that is kept as one. */
    public boolean isMade() {
        return made != NEVER;
    }
}
