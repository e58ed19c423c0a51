package dev.knotwork.worker.core;

import dev.knotwork.values.Key;
import dev.knotwork.values.Keyed;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Recomputable;
import dev.knotwork.values.content.Stamped;
import org.jspecify.annotations.Nullable;

/** How a call ended, encoded. All the callers on a worker get the same object. */
public final class Outcome extends Keyed {
    /** Unwinds a thread whose result nobody wants any more. It never leaves the worker. */
    public static final Outcome ABANDONED = new Outcome(new Key(0, 0), Outcomes.failure("The call was abandoned."));

    public final byte[] bytes;
    final boolean isCycle;

    /** What it assumed about its caller's machine, if anything. See {@link Callee#keyInstead}. */
    public final byte @Nullable [] stamp;

    /** Where the engine keeps a decoded result that callers may share. */
    public volatile @Nullable Object decoded;

    /** One caller's own arguments, if the result holds objects of them. */
    public final @Nullable Arguments passed;

    Outcome(Key key, byte[] bytes) {
        this(key, Recomputable.unmarked(bytes), null);
    }

    private Outcome(Key key, byte[] saved, @Nullable Arguments passed) {
        super(key);
        boolean stamped = Stamped.is(saved);
        this.bytes = stamped ? Stamped.outcomeOf(saved) : saved;
        this.stamp = stamped ? Stamped.stampOf(saved) : null;
        this.passed = passed;
        isCycle = Outcomes.Failure.CYCLE.is(bytes);
    }

    /** This outcome as the caller who passed these arguments must decode it. */
    public Outcome answering(@Nullable Arguments arguments) {
        return arguments != null && Outcomes.needsArguments(bytes) ? new Outcome(key(), bytes, arguments) : this;
    }

    /** As it was saved, with its stamp. */
    public byte[] saved() {
        return stamp == null ? bytes : Stamped.wrap(bytes, stamp);
    }

    boolean isTooDeep() {
        return Outcomes.Failure.TOO_DEEP.is(bytes);
    }

    boolean isCrash() {
        return Outcomes.Failure.CRASHED.is(bytes);
    }
}
