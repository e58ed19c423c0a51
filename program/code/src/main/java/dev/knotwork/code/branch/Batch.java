package dev.knotwork.code.branch;

import org.jspecify.annotations.Nullable;

/** Some items of a {@code map}, or the one of a {@code fork}, as a {@link Runner} sees them. */
public interface Batch {
    /** Takes the place of the result of an item that was stopped. No later item's result counts. */
    Object STOPPED = new Object();

    /**
     * Where a batch begins in its map.
     *
     * @param map is shared only by batches that follow one another with nothing in between
     * @param returned how many of the map's items have their results
     */
    record Origin(long map, int first, int returned) {}

    int size();

    /** Null unless the map itself is in its turn. It is asked before the first item runs. */
    default @Nullable Origin origin() {
        return null;
    }

    /** Whether the parent's own thread must run the items, one after another. If not, any threads may. */
    boolean isOrdered();

    /** Whether {@link #run} may return a call, for the runner to make in the item's place. */
    boolean isDeferring();

    /** Runs an item's lambda. Its result, or that of the call which it returns, goes to {@link #accept}. */
    @Nullable
    Object run(int index);

    /** Takes the next result in order, on the parent's thread. It returns false if it wants no more. */
    boolean accept(@Nullable Object result);

    /** Gives what stands for the result of a call that an item returned, if that could not go on ahead of its turn. Later ones are withdrawn. */
    default Object outOfTurn() {
        return STOPPED;
    }

    /** Comes once its first stopped item has been reached. Returns how long to wait for the next of the later ones to end. */
    default long patience(long nanosToStop) {
        return BranchLimits.patience(nanosToStop);
    }

    /**
     * None has ended for that long, so their lambdas are about to be withdrawn. Returns what keeps their calls, if anything.
     *
     * @param unended the first item that has not ended
     */
    default @Nullable KeptCalls giveUp(int unended) {
        return null;
    }

    /** Whether an ordered batch wants no more items to be started. */
    default boolean hasStopped() {
        return false;
    }

    /**
     * Comes once, on the parent's thread, if an ordered batch has stopped with items left and none is known to have
     * thrown. The calls that it made may still be under way.
     */
    default void stopped() {}

    /** An item of an ordered batch is about to wait for a call. */
    default void waiting() {}

    /** An item of an ordered batch took longer than {@link BranchLimits#SLOW_ITEM_NANOS}. */
    default void slow() {}

    /** An item was stopped in the middle, because plain Java turned out never to reach it. */
    default void cutShort() {}

    /** The items that have not started never will, because nobody wants their parent's result. */
    default void abandoned() {}
}
