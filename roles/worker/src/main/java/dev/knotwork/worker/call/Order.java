package dev.knotwork.worker.call;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Where the items of one {@link Branches} stand in plain Java's order. Any thread may ask. */
final class Order {
    /** One item. The index just past the last stands for what comes once they have all returned. */
    record Place(Order order, int index) {
        boolean isDue() {
            return order.isDue(index);
        }

        boolean isWithdrawn() {
            return order.isWithdrawn(index);
        }
    }

    /** Items from here on do not matter: it is just past the first that is known to have thrown. */
    final AtomicInteger limit;

    /** The first item that was stopped. The later ones run on only to warm the cache. */
    final AtomicInteger stopped = new AtomicInteger(Integer.MAX_VALUE);

    /** Items from here on are never reached. */
    private final AtomicInteger unreached = new AtomicInteger(Integer.MAX_VALUE);

    private final AtomicReferenceArray<@Nullable Object> endings;
    private final @Nullable Place outer;

    /** A hint, which threads may race to raise. */
    private volatile int endedInARow;

    /** @param outer where its parent stood, if that is not simply a body */
    Order(AtomicReferenceArray<@Nullable Object> endings, @Nullable Place outer) {
        this.endings = endings;
        this.outer = outer;
        limit = new AtomicInteger(endings.length());
    }

    /** Returns whether that is news for any item. */
    boolean withdrawFrom(int index) {
        limit.accumulateAndGet(index, Math::min);
        return unreached.getAndAccumulate(index, Math::min) > index;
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
        return firstUnended() >= index && index < unreached.get() && index <= stopped.get();
    }

    boolean isDue(int index) {
        return isNext(index) && (outer == null || outer.isDue());
    }

    boolean isWithdrawn(int index) {
        return index >= unreached.get() || (outer != null && outer.isWithdrawn());
    }
}
