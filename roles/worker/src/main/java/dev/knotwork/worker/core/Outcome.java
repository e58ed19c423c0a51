package dev.knotwork.worker.core;

import dev.knotwork.protocol.section.Sections;
import dev.knotwork.values.Key;
import dev.knotwork.values.Keyed;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.OutOfTurn;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Origins;
import dev.knotwork.values.content.Recomputable;
import dev.knotwork.values.content.Stamped;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** How a call ended, encoded. All the callers on a worker get the same object. */
public final class Outcome extends Keyed {
    /** Unwinds a thread whose result nobody wants any more. It never leaves the worker. */
    public static final Outcome ABANDONED = new Outcome(new Key(0, 0), Outcomes.failure("The call was abandoned."));

    /** Results come in long rows with one stamp. A copy for each would be a trip to memory at every hit in the cache. */
    private static final AtomicReference<byte[]> LAST_STAMP = new AtomicReference<>(new byte[0]);

    private static final long ANYWHERE = 0;

    public final byte[] bytes;
    final boolean isCycle;

    /** Handing it to a caller changes nothing that the scheduler keeps count of. */
    final boolean isSmallValue;

    /** What it assumed about its caller's machine, if anything. See {@link Callee#keyInstead}. */
    public final byte @Nullable [] stamp;

    /** For a failure that is passed to all who waited, the bundle or the run in which it arose. */
    private final @Nullable Long failedIn;

    /** What else it rests on, if anything. See {@link dev.knotwork.code.inputs.Footnote}. */
    public final byte @Nullable [] footnote;

    public final Origins origins;

    /** Where the engine keeps a decoded result that callers may share. */
    public volatile @Nullable Object decoded;

    /** One caller's own arguments, if the result holds objects of them. */
    public final @Nullable Arguments passed;

    Outcome(Key key, byte[] bytes) {
        this(key, bytes, null, null);
    }

    /** @param bare the bytes that were wrapped to make the saved ones, if they are at hand */
    private Outcome(Key key, byte[] saved, byte @Nullable [] bare, @Nullable Arguments passed) {
        super(key);
        boolean stamped = Stamped.isAsSaved(saved);
        byte[] dated = unwrap(saved, stamped, bare);
        this.origins = Origins.in(dated);
        byte[] inner = origins.isEmpty() ? dated : Stamped.withoutAssumptions(dated);
        boolean isNoted = Stamped.hasAssumptions(inner);
        this.bytes = isNoted ? Stamped.withoutAssumptions(inner) : inner;
        this.footnote = isNoted ? Stamped.assumptionsOf(inner) : null;
        boolean failed = Outcomes.isFailure(bytes);
        this.stamp = stamped && !failed ? sharedStampOf(saved) : null;
        this.failedIn = stamped && failed
                ? Long.valueOf(ByteBuffer.wrap(Stamped.stampOf(saved)).getLong())
                : null;
        this.passed = passed;
        isCycle = Outcomes.Failure.CYCLE.is(bytes);
        isSmallValue = bytes.length < MapItems.LEAST_KEPT_BYTES && Outcomes.standsAlone(bytes);
    }

    private static byte[] unwrap(byte[] saved, boolean stamped, byte @Nullable [] bare) {
        if (bare != null
                && Envelope.isPlainValue(bare)
                && bare.length == (stamped ? Stamped.outcomeLength(saved) : saved.length)) {
            return bare;
        }
        return stamped ? Stamped.outcomeOf(saved) : Recomputable.unmarked(saved);
    }

    /** It is null unless that is a small value which names no content, and holds for the callers of this function. */
    static @Nullable Outcome ifSmallValue(Key key, byte[] saved, byte @Nullable [] bare, Callee callee) {
        Outcome outcome = Sections.suits(saved) ? new Outcome(key, saved, bare, null) : null;
        return outcome != null
                        && outcome.isSmallValue
                        && !(outcome.isConditional() && callee.keyInstead(outcome) != null)
                ? outcome
                : null;
    }

    private static byte[] sharedStampOf(byte[] saved) {
        byte[] stamp = Objects.requireNonNull(LAST_STAMP.get());
        if (!Stamped.hasStamp(saved, stamp)) {
            stamp = Stamped.stampOf(saved);
            LAST_STAMP.set(stamp);
        }
        return stamp;
    }

    /** A failure as it is passed to all who waited. Its stamp names the bundle, since a failure does not say what it read. */
    static byte[] failedIn(Call call, byte[] failure) {
        return Stamped.wrap(
                failure,
                ByteBuffer.allocate(Long.BYTES)
                        .putLong(placeOf(failure, call.callee, call.run))
                        .array());
    }

    /**
     * A call is too deep because of the chain that led to it, and another run's may be shorter. A crash is too dear to
     * repeat, unless a {@code contain} would keep it. That takes only what a call under its own watch has met.
     */
    private static long placeOf(byte[] failure, Callee callee, WorkerRun run) {
        long limit = callee.limitOfContain();
        if (Outcomes.Failure.TOO_DEEP.is(failure)) {
            return run.id + limit - Callee.NOT_CONTAINED;
        }
        return limit == Callee.NOT_CONTAINED && Outcomes.Failure.CRASHED.is(failure)
                ? ANYWHERE
                : callee.bundle().low() + limit - Callee.NOT_CONTAINED;
    }

    /** Whether it is a failure that another environment or run may have caused.  */
    boolean isOthersFailure(Request asked) {
        return failedIn != null && failedIn != placeOf(bytes, asked.callee, asked.frame.run);
    }

    /** This outcome as the caller who passed these arguments must decode it. */
    public Outcome answering(@Nullable Arguments arguments) {
        return arguments != null && Outcomes.needsArguments(bytes)
                ? new Outcome(key(), saved(), null, arguments)
                : this;
    }

    /** As it was saved, with its stamp. */
    public byte[] saved() {
        byte[] dated = origins.around(Stamped.withAssumptions(bytes, footnote));
        return stamp == null ? dated : Stamped.wrap(dated, stamp);
    }

    /** Whether it may hold for some callers only. */
    boolean isConditional() {
        return stamp != null || footnote != null || !origins.isEmpty();
    }

    boolean isFailure() {
        return !isSmallValue && Outcomes.isFailure(bytes);
    }

    public boolean isOutOfTurn() {
        return isFailure() && OutOfTurn.is(bytes);
    }

    boolean isTooDeep() {
        return Outcomes.Failure.TOO_DEEP.is(bytes);
    }

    boolean isCrash() {
        return Outcomes.Failure.CRASHED.is(bytes);
    }
}
