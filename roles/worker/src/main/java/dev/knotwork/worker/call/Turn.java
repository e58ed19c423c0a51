package dev.knotwork.worker.call;

import dev.knotwork.code.branch.Batch;
import dev.knotwork.code.branch.BranchLimits;
import dev.knotwork.code.hooks.TailCall;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.worker.core.Request;
import dev.knotwork.worker.core.Rows;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/** One strand's go at the next few items of a {@link BodyBranches}. It collects their calls, and hands them over together. */
final class Turn {
    static final int MOST_REQUESTS = Rows.MOST;

    private static final long MOST_NANOS = 500_000;

    private static final AtomicReferenceFieldUpdater<Turn, @Nullable TailCalls> MADE =
            AtomicReferenceFieldUpdater.newUpdater(Turn.class, TailCalls.class, "made");

    final BodyBranches branches;
    private final Batch batch;
    private final UserStrand strand;

    /** A parent takes no item ahead of its turn, since it must be free to withdraw one that never ends. */
    private final boolean onlyInTurn;

    /** Those that it has not handed over. Its thread takes them out to add one, so no other sees half a row. */
    private volatile @Nullable TailCalls made;

    private int requests;
    private boolean itemHasWaited;

    Turn(BodyBranches branches, UserStrand strand, boolean onlyInTurn) {
        this.branches = branches;
        this.strand = strand;
        this.onlyInTurn = onlyInTurn;
        batch = branches.batch;
    }

    void take() {
        Turn outer = strand.turn;
        Throwable outerTaint = strand.taint;
        ItemOrder.Place outerPlace = strand.place;
        EarlyCalls outerEarly = strand.early;
        strand.early = null;
        strand.turn = this;
        branches.turnBegins();
        try {
            long began = System.nanoTime();
            long before = began;
            for (int index; (index = branches.takeIndex(onlyInTurn)) < branches.order.limit; ) {
                runItem(index);
                long now = System.nanoTime();
                if (now - before > BranchLimits.SLOW_ITEM_NANOS) {
                    batch.slow();
                }
                before = now;
                if (batch.hasStopped()) {
                    branches.stop();
                } else if (requests >= MOST_REQUESTS || now - began > MOST_NANOS) {
                    break;
                }
            }
            branches.turnEnds();
            flush(List.of());
        } finally {
            strand.turn = outer;
            strand.place = outerPlace;
            strand.early = outerEarly;
            strand.taint = outerTaint;
        }
    }

    private void runItem(int index) {
        strand.taint = null;
        itemHasWaited = false;
        strand.place = new ItemOrder.Place(branches.order, index);
        try {
            Permit.stopIfAbandoned(strand);
            Object result = batch.run(index);
            // An item that was stopped runs again, so nothing that was thrown through it counts.
            if (strand.taint != null && result != Batch.STOPPED) {
                throw Containment.afterCatching(strand, strand.taint);
            }
            LongCalls.BatchTime time = result == Batch.STOPPED ? branches.time : null;
            if (time != null) {
                time.refund();
            }
            if (result instanceof TailCall call) {
                defer(index, call);
            } else {
                branches.end(index, new BodyBranches.Returned(result));
            }
        } catch (Throwable thrown) {
            if (strand.taint != null && branches.order.isWithdrawn(index)) {
                batch.cutShort();
            }
            branches.end(index, new BodyBranches.Threw(thrown, strand.taint));
        }
        if (strand.early != null) {
            strand.early.withdrawAll();
        }
    }

    private void defer(int index, TailCall call) {
        try {
            Function function = strand.callee(call.function());
            Arguments arguments = CallDispatcher.request(strand, function, call.arguments());
            Key key = function.keyOf(arguments, strand);
            if (branches.defer(index, function, key, arguments)) {
                add(index, function, key, arguments);
            }
        } catch (RuntimeException | Error failure) {
            strand.tainted(failure);
            throw failure;
        }
    }

    /**
     * Hands over what this turn has made, since its strand is about to wait. An item's first call goes with them, to be
     * queued or lent like any other, but a later one is started work and is not held up.
     *
     * @return whether the request was taken
     */
    boolean beforeWaiting(@Nullable Request request) {
        boolean taken = request != null && !itemHasWaited;
        itemHasWaited = true;
        batch.waiting();
        requests += taken ? 1 : 0;
        flush(request != null && taken ? List.of(request) : List.of());
        return taken;
    }

    /** Another thread hands over the earlier items' calls, since the present item may never end. */
    void handOver() {
        TailCalls rows = takeMade();
        if (rows != null) {
            branches.offer(rows, List.of());
        }
    }

    private void flush(List<Request> waiting) {
        TailCalls rows = takeMade();
        if (rows != null || !waiting.isEmpty() || branches.remaining() > 0) {
            strand.post(branches.offerOf(rows, waiting));
        }
    }

    private void add(int index, Function function, Key key, Arguments arguments) {
        requests++;
        if (branches.isOneOfManyForks && !arguments.mayBeNeeded() && strand.lane.hasPlenty()) {
            addToForks(function, key, arguments.bytes());
            return;
        }
        TailCalls rows = takeMade();
        try {
            if (rows == null) {
                rows = new TailCalls(branches, batch.isOrdered() ? branches.size() - index : 1);
            }
            rows.add(index, function, key, arguments);
        } finally {
            made = rows;
        }
    }

    /** The worker is busy, so the call loses nothing by waiting for those of the next forks. */
    private void addToForks(Function function, Key key, byte[] arguments) {
        ForkCalls forks = (ForkCalls) strand.takeHeldNews();
        boolean isFull;
        try {
            if (forks == null) {
                forks = new ForkCalls(strand.frame);
            }
            isFull = forks.add(branches, function, key, arguments);
        } finally {
            strand.holdNews(forks);
        }
        if (isFull) {
            strand.postHeldNews(strand.slotIndex);
        }
    }

    private @Nullable TailCalls takeMade() {
        return made == null ? null : MADE.getAndSet(this, null);
    }
}
