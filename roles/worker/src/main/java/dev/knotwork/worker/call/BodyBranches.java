package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.branch.Batch;
import dev.knotwork.code.branch.KeptCalls;
import dev.knotwork.values.Key;
import dev.knotwork.values.Prefetch;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.HeapTrial;
import dev.knotwork.worker.core.ItemRows;
import dev.knotwork.worker.core.MapItems;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import dev.knotwork.worker.slot.Footprint;
import dev.knotwork.worker.slot.Inbox;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Strand;
import dev.knotwork.worker.slot.Tally;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One {@code map} or {@code fork}: a range of items that strands take from in turns. The parent takes the first turn,
 * and the scheduler queues more as it has room. An item whose lambda ends in a call needs no thread while it waits.
 * If the items are ordered, the parent takes every turn itself, and queueing one only wakes it.
 *
 * <p>Lambdas that hold much memory while they wait begin only as there is room. With none, one still runs at a time, as
 * in a loop. Every turn offers the items that are left again, as it waits or ends.
 */
final class BodyBranches extends MapItems {
    private static final int LOOK_AHEAD = 32;

    /** How an item ended, if not in a call's {@link Outcome}. */
    record Returned(@Nullable Object result) {}

    record Threw(Throwable thrown, @Nullable Throwable taint) {}

    private record Joiner(Thread thread, @Nullable Joiner next) {}

    /** Takes an outcome's place once it is decoded, so that a large map does not hold both. */
    private static final Returned DELIVERED = new Returned(null);

    private final RunLane lane;
    private final @Nullable ClassLoader loader = Thread.currentThread().getContextClassLoader();
    private final @Nullable Tally tally;
    private final @Nullable Function owner;
    final Batch batch;
    private final int size;
    private final Footprint footprint = new Footprint();
    private final AtomicReferenceArray<@Nullable Object> endings;
    private final @Nullable Function[] callees;
    private final AtomicInteger next = new AtomicInteger();
    private final AtomicInteger unfinished;
    private final AtomicInteger queuedTurns = new AtomicInteger();
    private final AtomicInteger turnsUnderWay = new AtomicInteger();
    private final AtomicReference<@Nullable Joiner> joiners = new AtomicReference<>();

    final ItemOrder order;

    private volatile boolean anyThrew;

    /** The parent's thread, if it alone may run the items. */
    private final @Nullable Thread sole;

    private volatile boolean soleIsBusy;
    private volatile boolean soleIsWanted;

    private boolean offered;

    /** One of the items that ended last, for the run's profile. */
    private int lastEnded;

    /** Its call may go among {@link ForkCalls}. */
    boolean isOneOfManyForks;

    /** It is null for a map. */
    @Nullable
    BodyFork fork;

    /** Null until its items have been charged to a call limit. */
    volatile LongCalls.@Nullable BatchTime time;

    /** Where the items end. It is less than the size if the batch has stopped early. */
    private int end;

    BodyBranches(UserStrand parent, Batch batch) {
        super(parent.frame);
        this.batch = batch;
        size = batch.size();
        end = size;
        sole = batch.isOrdered() ? Thread.currentThread() : null;
        lane = parent.lane;
        tally = parent.tally;
        owner = parent.function;
        endings = new AtomicReferenceArray<>(size);
        callees = new Function[size];
        unfinished = new AtomicInteger(size);
        order = new ItemOrder(endings, parent.place);
    }

    boolean isFinished() {
        return unfinished.get() == 0;
    }

    /** Sets the items going, without waiting for their calls. */
    void start(UserStrand parent) {
        if (sole != null) {
            takeTurn(parent);
        } else {
            offered = true;
            parent.post(offerOf(null, List.of()));
        }
    }

    /** Tells the scheduler of a turn's calls, and of the items that are left. */
    Inbox.News offerOf(@Nullable ItemRows rows, List<Request> requests) {
        return rows == null
                ? scheduler -> scheduler.offer(this, requests)
                : scheduler -> scheduler.offer(this, rows, requests);
    }

    /** Any thread may call it. */
    void offer(@Nullable ItemRows rows, List<Request> requests) {
        lane.post(Inbox.NO_SLOT, offerOf(rows, requests));
    }

    /** Waits for the items, and hands the batch their results. */
    void finish(UserStrand parent) {
        run(parent);
        for (int index = 0; index < end && batch.accept(deliver(index, parent)); ) {
            index++;
        }
    }

    /** Takes turns, and waits for all the items that matter. */
    void run(UserStrand parent) {
        setKeeping(size > 1);
        try {
            long since = parent.latestKnownTime();
            join(parent);
            Function last = size == 0 ? null : callees[lastEnded];
            if (last != null && endings.get(lastEnded) instanceof Outcome outcome) {
                CallTimes.waited(parent, since, last, outcome);
            }
            parent.awaitRoom();
            Permit.take(parent);
        } finally {
            if (setKeeping(false)) {
                parent.post(_ -> dropResults());
            }
        }
    }

    private void join(UserStrand parent) {
        parent.waits++;
        if (parent.turn != null) {
            parent.turn.beforeWaiting(null);
        }
        if (sole == null && size > 1 && !offered) {
            start(parent);
        }
        Joining joining = new Joining();
        do {
            if (next.get() < order.limit) {
                takeTurn(parent);
                if (end < size && !anyThrew) {
                    ItemOrder.Place outer = parent.place;
                    parent.place = new ItemOrder.Place(order, end);
                    try {
                        batch.stopped();
                    } finally {
                        parent.place = outer;
                    }
                }
            }
            Permit.beforeWaiting(parent);
            parent.await(joining);
            joining.keepPatience();
        } while (!joining.areAllEnded());
    }

    private void takeTurn(UserStrand strand) {
        soleIsBusy = sole != null;
        soleIsWanted = false;
        Permit.take(strand);
        new Turn(this, strand, sole == null).take();
    }

    /** Lets the trips to memory for the next few outcomes overlap. */
    private void lookAhead(int from) {
        int sum = 0;
        for (int i = from; i < Math.min(size, from + LOOK_AHEAD); i++) {
            sum += endings.get(i) instanceof Outcome outcome ? outcome.bytes.length : 0;
        }
        Prefetch.keep(sum);
    }

    /** Returns an ended item's result, or throws its exception. */
    @Nullable
    Object deliver(int index, UserStrand parent) {
        Permit.stopIfAbandoned(parent);
        if (index % LOOK_AHEAD == 0) {
            lookAhead(index);
        }
        try {
            return resultOf(index, parent);
        } catch (Throwable thrown) {
            throw BodyBranches.<RuntimeException>unchanged(thrown);
        }
    }

    private @Nullable Object resultOf(int index, UserStrand parent) throws Throwable {
        Object ending = endings.get(index);
        if (ending instanceof Outcome outcome) {
            if (outcome.isOutOfTurn() && !frame.isAhead()) {
                return batch.outOfTurn();
            }
            Object result = Objects.requireNonNull(callees[index]).deliver(outcome, parent);
            if (size > 1) {
                endings.setPlain(index, DELIVERED);
            }
            return result;
        }
        if (ending instanceof Threw threw) {
            if (threw.taint() instanceof Body.StartOver) {
                parent.taint = threw.taint();
            }
            if (threw.taint() != null) {
                parent.inherited(threw.taint());
            }
            throw threw.thrown();
        }
        return ((Returned) Objects.requireNonNull(ending)).result();
    }

    /** Throws a checked exception as it is, as the lambda would have. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    static <T extends Throwable> T unchanged(Throwable thrown) throws T {
        throw (T) thrown;
    }

    void end(int index, Object ending) {
        if (ending instanceof Threw || (ending instanceof Outcome outcome && Outcomes.isThrown(outcome.bytes))) {
            withdrawFrom(index + 1);
            anyThrew = true;
        } else if (ending instanceof Returned returned && returned.result() == Batch.STOPPED) {
            order.stoppedAt(index);
        }
        put(index, ending);
        ended(1, index);
    }

    /** Keeps what an item has ended in, without reading it. {@link #ended} must follow. */
    void put(int index, Object ending) {
        endings.setRelease(index, ending);
    }

    /** So many more items have ended, none of them before this index. */
    void ended(int count, int index) {
        boolean isLast = unfinished.addAndGet(-count) == 0;
        if (isLast) {
            lastEnded = index;
            if (fork != null) {
                fork.ended(this, endings.get(0));
            }
        }
        int stopped = order.stopped;
        if (isLast || anyThrew || (stopped < size && index <= stopped)) {
            for (Joiner joiner = joiners.get(); joiner != null; joiner = joiner.next()) {
                LockSupport.unpark(joiner.thread());
            }
        }
    }

    private void withdrawFrom(int index) {
        if (order.withdrawFrom(index) && size > 1) {
            sweep();
        }
    }

    private void sweep() {
        if (!frame.isClosed()) {
            lane.post(Inbox.NO_SLOT, scheduler -> scheduler.withdrawn(frame));
        }
    }

    /** The wait for all the items that matter. Those after a stopped one are waited for only while they keep ending. */
    private final class Joining implements Strand.Awaited {
        private final Thread thread = Thread.currentThread();
        private final long began = System.nanoTime();
        private @Nullable CompletableFuture<?> alarm;
        private long patience;
        private int seenUnfinished;

        Joining() {
            joiners.updateAndGet(others -> new Joiner(thread, others));
        }

        @Override
        public boolean hasHappened() {
            return (soleIsWanted && next.get() < order.limit) || areAllEnded() || isAlarmDue();
        }

        private boolean isAlarmDue() {
            return alarm == null ? order.firstUnended() > order.stopped : alarm.isDone();
        }

        void keepPatience() {
            if (areAllEnded() || !isAlarmDue()) {
                return;
            }
            if (alarm != null && seenUnfinished == unfinished.get()) {
                giveUp();
                return;
            }
            patience = alarm == null ? batch.patience(System.nanoTime() - began) : patience;
            seenUnfinished = unfinished.get();
            alarm = new CompletableFuture<>().completeOnTimeout(true, patience, TimeUnit.NANOSECONDS);
            var _ = alarm.thenRun(() -> LockSupport.unpark(thread));
        }

        private void giveUp() {
            KeptCalls kept = batch.giveUp(order.firstUnended());
            order.kept = kept;
            withdrawFrom(order.stopped);
            if (kept != null) {
                kept.afterwards(BodyBranches.this::sweep);
            }
        }

        boolean areAllEnded() {
            return unfinished.get() == 0 || order.firstUnended() >= order.limit;
        }
    }

    @Override
    protected int remaining() {
        return soleIsBusy ? 0 : Math.max(0, order.limit - next.get());
    }

    @Override
    protected int admissible() {
        int room = HeapTrial.isOn(frame) ? 0 : frame.admissible(footprint.bytes());
        return room == 0 && turnsUnderWay.get() == 0 ? 1 : room;
    }

    @Override
    protected int requestsPerTurn() {
        return batch.isDeferring() ? Turn.MOST_REQUESTS : 1;
    }

    @Override
    protected int queuedTurns() {
        return soleIsWanted ? Integer.MAX_VALUE : queuedTurns.get();
    }

    @Override
    protected boolean isNextDue() {
        return order.isDue(next.get());
    }

    @Override
    protected void queueTurn() {
        if (sole != null) {
            if (!soleIsWanted) {
                soleIsWanted = true;
                LockSupport.unpark(sole);
            }
            return;
        }
        queuedTurns.incrementAndGet();
        lane.resume(new UserStrand(lane, frame) {
            @Override
            protected boolean isDue() {
                return place != null ? super.isDue() : isNextDue();
            }

            @Override
            protected void work() {
                tally = BodyBranches.this.tally;
                runs(owner);
                useLoader(loader);
                awaitRoom();
                queuedTurns.decrementAndGet();
                if (admissible() > 0) {
                    footprint = BodyBranches.this.footprint;
                    try {
                        if (remaining() > 0) {
                            Permit.take(this);
                        }
                        new Turn(BodyBranches.this, this, false).take();
                    } finally {
                        Permit.giveBack(this, null);
                    }
                }
            }
        });
    }

    @Override
    protected void abandon() {
        int index = next.getAndSet(size);
        if (index < size) {
            batch.abandoned();
            Throwable reason = new KnotworkException(Outcomes.describe(Outcome.ABANDONED.bytes));
            end(index, new Threw(reason, reason));
        }
    }

    /** The next item to run. It is at or past the limit if there is none. */
    int takeIndex(boolean onlyInTurn) {
        if (!onlyInTurn) {
            return next.getAndIncrement();
        }
        int index = next.get();
        return order.isNext(index) && next.compareAndSet(index, index + 1) ? index : size;
    }

    /** Leaves out the items that have not started. */
    void stop() {
        end = Math.min(size, next.getAndSet(size));
        order.limitTo(end);
        unfinished.addAndGet(end - size);
    }

    void turnBegins() {
        turnsUnderWay.incrementAndGet();
    }

    void turnEnds() {
        if (sole != null) {
            soleIsBusy = false;
        }
        turnsUnderWay.decrementAndGet();
    }

    /** Notes the call that an item ends with. Returns whether it is to be a row, and is not needless or to come later. */
    boolean defer(int index, Function function, Key key, Arguments arguments) {
        callees[index] = function;
        Outcome known = function.recall(key);
        if (known != null) {
            end(index, known.answering(arguments));
            return false;
        }
        if (fork != null) {
            fork.sends(function, arguments);
        }
        if (arguments.isDurable()) {
            return true;
        }
        Request request = new TailCalls.Deferred(this, index, function, key, arguments.bytes(), arguments);
        arguments.whenDurable(() -> offer(null, List.of(request)), failure -> end(index, new Threw(failure, failure)));
        return false;
    }

    /** Ends an item with the outcome of its call. */
    void answer(int index, Outcome outcome, @Nullable Arguments passed) {
        keepResult(outcome.bytes.length);
        end(index, outcome.answering(passed));
    }

    /** Reads what ending an item will need, and returns any number made from that. */
    long prefetchToEnd(int index) {
        return (long) unfinished.getPlain() + (endings.getPlain(index) == null ? 0 : 1);
    }

    int size() {
        return size;
    }
}
