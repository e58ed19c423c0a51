package dev.knotwork.code.branch;

import dev.knotwork.Fork;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The threads that branches run on: a worker's strands, or those of the process that runs {@code main}. */
public interface Runner {
    /** Whether this thread may leave work to others. They could need a lock or a class that it holds. */
    boolean mayBranch();

    /**
     * Runs a batch, and hands it the results in order. The first exception in order is thrown. If the batch turns a
     * result down, the other items still run, so that their calls are cached.
     */
    void map(Batch batch);

    /** Sets the items of an unordered batch going, and returns what does the rest of {@link #map}. */
    default Runnable start(Batch batch) {
        return () -> map(batch);
    }

    /** Starts a batch of one item. If it is ordered, its lambda has returned when this does. */
    Fork<?> fork(Batch batch);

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

    /** Whether this thread's code is a function's, which may be run again. */
    boolean canStartOver();

    /** Returns what to throw after a conflict. It starts the body over if that can be done, and else is the error. */
    RuntimeException conflict(String message);

    /** Tells the user what is holding the program back. */
    void notice(String message);
}
