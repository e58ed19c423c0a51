package dev.knotwork.code.inputs;

import dev.knotwork.KnotworkException;
import org.jspecify.annotations.Nullable;

/** The call that the current thread works for, as far as a {@link Machine} needs it. */
public interface RunningCall {
    /** Where no thread works for a call. */
    RunningCall NONE = new RunningCall() {};

    /** This thread has met a failure of circumstance that no call threw, and the program may catch it. */
    default void mishap(Throwable failure) {}

    /** Such a failure that the call is to end in, whatever its code throws in its place. */
    default void refused(KnotworkException refusal) {
        mishap(refusal);
    }

    /** Whether this thread, which is about to park, is to {@link #stop} instead. */
    default boolean mustStop() {
        return false;
    }

    /** Unwinds this thread's call. */
    default void stop() {}

    /** The name of its function or lambda, if that is known. */
    default @Nullable String routineName() {
        return null;
    }

    /** The run that it belongs to. It is 0 on a thread that a function has started. */
    default long run() {
        return 0;
    }

    /** The only run that this copy of the program serves, or 0 if it serves all. Any thread may ask. */
    default long ownerOfCopy() {
        return 0;
    }

    /** {@link Footnotes#ofLibraries} has grown, and the process may crash next. Any thread may say so. */
    default void restingOnMoreLibraries() {}

    /** Makes all the calls in this copy start again in others. */
    default void spoilCopy() {}

    /** The name that a worker gives to the threads of calls. */
    String THREAD_NAME = "knot";

    /** Null on a thread that a function has started. */
    default @Nullable CallInputs inputs() {
        return null;
    }

    /** Whether it may be filling a cache, from which other calls will take what it has read. */
    default boolean hasUsedCache() {
        return false;
    }

    /** Whether plain Java may have yet to come to it, and it can still be stopped. */
    default boolean isAhead() {
        return false;
    }

    /** Whether its outcome becomes a first answer only once plain Java has come to it. */
    default boolean isDraft() {
        return false;
    }

    /** Whether its function may use the outside. */
    default boolean acceptsFirstAnswer() {
        return false;
    }

    /** Those of the body whose own code this thread is running, if any. */
    default @Nullable Traversals traversals() {
        return null;
    }
}
