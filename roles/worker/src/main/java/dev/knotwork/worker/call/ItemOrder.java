package dev.knotwork.worker.call;

import dev.knotwork.code.branch.KeptCalls;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Where the items of one {@link BodyBranches} stand in plain Java's order. Any thread may ask. */
final class ItemOrder {
    /** One item. The index just past the last stands for what comes once they have all returned. */
    record Place(ItemOrder order, int index) {
        boolean isDue() {
            return order.isDue(index);
        }

        boolean isWithdrawn() {
            return order.isWithdrawn(index);
        }
    }

    // As objects of their own, these would be three more trips to memory for each fork.
    private static final AtomicIntegerFieldUpdater<ItemOrder> LIMIT = updater("limit");
    private static final AtomicIntegerFieldUpdater<ItemOrder> STOPPED = updater("stopped");
    private static final AtomicIntegerFieldUpdater<ItemOrder> UNREACHED = updater("unreached");

    /** Items from here on do not matter: it is just past the first that is known to have thrown. */
    volatile int limit;

    /** The first item that was stopped. The later ones run on only to warm the cache. */
    volatile int stopped;

    /** What keeps the calls of those later ones, once they have been given up. */
    volatile @Nullable KeptCalls kept;

    /** Items from here on are never reached. */
    private volatile int unreached;

    private final AtomicReferenceArray<@Nullable Object> endings;
    private final @Nullable Place outer;

    /** A hint, which threads may race to raise. */
    private volatile int endedInARow;

    /** @param outer where its parent stood, if that is not simply a body */
    ItemOrder(AtomicReferenceArray<@Nullable Object> endings, @Nullable Place outer) {
        this.endings = endings;
        this.outer = outer;
        LIMIT.lazySet(this, endings.length());
        STOPPED.lazySet(this, Integer.MAX_VALUE);
        UNREACHED.lazySet(this, Integer.MAX_VALUE);
    }

    private static AtomicIntegerFieldUpdater<ItemOrder> updater(String field) {
        return AtomicIntegerFieldUpdater.newUpdater(ItemOrder.class, field);
    }

    void limitTo(int index) {
        LIMIT.accumulateAndGet(this, index, Math::min);
    }

    void stoppedAt(int index) {
        STOPPED.accumulateAndGet(this, index, Math::min);
    }

    /** Returns whether that is news for any item. */
    boolean withdrawFrom(int index) {
        limitTo(index);
        return UNREACHED.getAndAccumulate(this, index, Math::min) > index;
    }

    int firstUnended() {
        int index = endedInARow;
        while (index < endings.length() && endings.get(index) != null) {
            index++;
        }
        endedInARow = index;
        return index;
    }

    /** Whether every earlier item of its own has returned. */
    boolean isNext(int index) {
        return firstUnended() >= index && index < unreached && index <= stopped;
    }

    boolean isDue(int index) {
        return isNext(index) && (outer == null || outer.isDue());
    }

    /** See {@link dev.knotwork.worker.core.Request#keeper}. */
    @Nullable
    KeptCalls keeper() {
        KeptCalls calls = kept;
        return calls != null ? calls : outer == null ? null : outer.order.keeper();
    }

    boolean isWithdrawn(int index) {
        return index >= unreached || (outer != null && outer.isWithdrawn());
    }
}
