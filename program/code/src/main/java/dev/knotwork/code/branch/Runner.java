package dev.knotwork.code.branch;

import dev.knotwork.Fork;
import dev.knotwork.KnotworkException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The threads that branches run on: a worker's strands, or those of the process that runs {@code main}. */
public interface Runner {
    /** Whether this thread may leave work to others. They could need a lock or a class that it holds. */
    boolean mayBranch();

    /**
     * Runs a batch, and hands it the results in order. The first exception in order is thrown. If the batch turns a
     * result down, the other items still run so that their calls are cached, for as long as they keep ending. Whatever
     * is left when this returns or throws is withdrawn, but for the calls that {@link Batch#giveUp} keeps.
     */
    void map(Batch batch);

    /** Sets the items of an unordered batch going, and returns what does the rest of {@link #map}. */
    default Runnable start(Batch batch) {
        return () -> map(batch);
    }

    /** Starts a batch of one item. If it is ordered, its lambda has returned when this does. */
    Fork<?> fork(Batch batch);

    /** Whether a lambda has returned a call in place of its result. */
    boolean isCall(@Nullable Object result);

    /** Whether it has returned one that can read files, the network or the date. */
    boolean mayReadOutside(@Nullable Object result);

    /** Whether that call would itself be answered for good, and so must wait until the earlier items' calls have returned. */
    boolean takesFirstAnswer(@Nullable Object result);

    /** Turns such a call into one that gives its draft in a series, or into one that makes that draft its first answer. */
    Object drafted(Object call, int series, boolean adopts);

    /** One more (+1) or one fewer (-1) trial needs the program's loops to check whether they are to stop. */
    void needChecks(int change);

    /** Encodes the arguments of the call that a lambda returned, if it did, so that no later change shows in them. */
    @Nullable
    Object prepare(@Nullable Object result);

    /** Makes the call that a lambda returned, if it did, and waits for it. What that throws comes out as it is. */
    @Nullable
    Object complete(@Nullable Object result);

    /** What this thread is running, or null if that has not branched yet. */
    @Nullable
    Sequence sequence();

    void setSequence(@Nullable Sequence sequence);

    /** Parks this thread until a condition holds. Whoever makes it true unparks the thread. */
    void await(BooleanSupplier condition);

    /** Changes whenever this thread waits for a call. */
    default long waits() {
        return 0;
    }

    /** Whether this thread's code is a function's, which may be run again. */
    boolean canStartOver();

    /** Returns what to throw after a conflict, to start the body over. */
    RuntimeException conflict(String message);

    /** Only a runner that loads its program more than once need keep them. */
    default Lessons lessons() {
        return new Lessons();
    }

    /** Gives up this copy of the program, since a cache may have been left half made. Only one that can start over does. */
    default void spoil() {}

    /** Ends the run, since the program's state is no longer what plain Java's would be. Only for one that cannot start over. */
    default void abort(String message) {
        throw new KnotworkException(message);
    }

    /** Whether a call of {@code main} has failed with this by circumstance. It says so only in its turn. A function fails with such a call anyway. */
    default boolean isFaultOfCall(Throwable thrown) {
        return false;
    }
}
