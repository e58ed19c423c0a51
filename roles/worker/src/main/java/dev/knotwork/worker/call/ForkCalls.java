package dev.knotwork.worker.call;

import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.AttemptHost;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.core.ItemRows;
import dev.knotwork.worker.core.MapItems;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import dev.knotwork.worker.slot.Inbox;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The calls that a series of one strand's forks end with, which the scheduler takes as it would a map's. A row's item is its
 * index here, and each is the only item of its own {@link BodyBranches}.
 */
final class ForkCalls extends ItemRows implements Inbox.News {
    /** A body's first few forks go singly, so that those of a recursion are never held back. */
    static final int SINGLE = 4;

    private static final int CAPACITY = 32;

    private final MapItems group;
    private final @Nullable BodyBranches[] forks = new BodyBranches[CAPACITY];
    private int size;

    ForkCalls(Attempt frame) {
        super(frame, CAPACITY);
        group = new MapItems.Requested(frame);
    }

    /** Returns whether it is now full. The row comes last, so that there is none if this runs out of stack. */
    boolean add(BodyBranches fork, Function function, Key key, byte[] arguments) {
        forks[size] = fork;
        size = 1 + add(size, function, key, arguments);
        return size == CAPACITY;
    }

    @Override
    public void tell(AttemptHost scheduler) {
        scheduler.offer(group, this, List.of());
    }

    private BodyBranches fork(int item) {
        return Objects.requireNonNull(forks[item]);
    }

    /** One row that lasts must not keep the other forks' results in memory. */
    private BodyBranches take(int item) {
        BodyBranches fork = fork(item);
        forks[item] = null;
        return fork;
    }

    @Override
    protected Request request(int row, int item, Callee callee, Key key, byte[] arguments) {
        return new TailCalls.Deferred(take(item), 0, callee, key, arguments, null);
    }

    @Override
    protected void put(int row, int item, Outcome value) {
        BodyBranches fork = take(item);
        fork.put(0, value);
        fork.ended(1, 0);
    }

    @Override
    protected void ended(int count) {}

    @Override
    protected boolean isNeeded(int item) {
        return !fork(item).order.isWithdrawn(0);
    }

    @Override
    protected boolean isDue(int item) {
        return fork(item).order.isDue(0);
    }

    @Override
    protected long prefetchToOpen(int item) {
        return fork(item).order.limit;
    }

    @Override
    protected long prefetchToPut(int item) {
        BodyBranches fork = forks[item];
        return fork == null ? 0 : fork.prefetchToEnd(0);
    }
}
