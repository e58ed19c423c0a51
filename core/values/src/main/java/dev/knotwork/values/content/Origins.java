package dev.knotwork.values.content;

import java.nio.ByteBuffer;

/**
 * When the results were made that a saved outcome came of, and that would differ if they were made again. Once those are
 * forgotten, it would disagree with their successors. It lies within the stamp, in the form of {@link Stamped} assumptions.
 *
 * <p>The times are by workers' clocks, and {@link Long#MAX_VALUE} where there is none.
 *
 * @param made when it was made itself, if it is such a result
 * @param oldestDraw the same for the oldest ordinary one that it came of
 * @param oldestAnswer the same for first answers
 */
public record Origins(long made, long oldestDraw, long oldestAnswer) {
    private static final long NEVER = Long.MAX_VALUE;
    public static final Origins NONE = new Origins(NEVER, NEVER, NEVER);

    /** No assumptions begin with this. */
    private static final byte MARK = -2;

    /** The times before which ordinary results, and first answers, have been forgotten. */
    public record Cuts(long results, long firstAnswers) {}

    public static Origins in(byte[] saved) {
        if (!Stamped.hasAssumptions(saved)) {
            return NONE;
        }
        ByteBuffer in = ByteBuffer.wrap(Stamped.assumptionsOf(saved));
        return in.get() == MARK ? new Origins(in.getLong(), in.getLong(), in.getLong()) : NONE;
    }

    public byte[] around(byte[] outcome) {
        return isEmpty()
                ? outcome
                : Stamped.withAssumptions(
                        outcome,
                        ByteBuffer.allocate(1 + 3 * Long.BYTES)
                                .put(MARK)
                                .putLong(made)
                                .putLong(oldestDraw)
                                .putLong(oldestAnswer)
                                .array());
    }

    public boolean isEmpty() {
        return made == NEVER && oldestDraw == NEVER && oldestAnswer == NEVER;
    }

    public Origins and(Origins other) {
        return new Origins(
                Math.min(made, other.made),
                Math.min(oldestDraw, other.oldestDraw),
                Math.min(oldestAnswer, other.oldestAnswer));
    }

    public Origins madeAt(long now) {
        return new Origins(now, oldestDraw, oldestAnswer);
    }

    public Origins withDraw(long time) {
        return time < oldestDraw ? new Origins(made, time, oldestAnswer) : this;
    }

    /** What a caller takes on with this result. It has been served, so it has outlasted the cuts whatever its times say. */
    public Origins forCaller(Cuts cuts) {
        return new Origins(
                NEVER, Math.max(cuts.results, Math.min(made, oldestDraw)), Math.max(cuts.firstAnswers, oldestAnswer));
    }

    /** The same for a first answer. One that an earlier release saved may be of any age. */
    public Origins forCallerOfFirstAnswer(Cuts cuts) {
        return new Origins(NEVER, NEVER, Math.max(cuts.firstAnswers, made == NEVER ? 0 : Math.min(made, oldestAnswer)));
    }
}
