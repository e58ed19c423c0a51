package dev.knotwork.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.Fork;
import dev.knotwork.client.Blocking;
import dev.knotwork.code.branch.Batch;
import dev.knotwork.code.branch.BranchLimits;
import dev.knotwork.code.branch.ItemScope;
import dev.knotwork.code.branch.KeptCalls;
import dev.knotwork.code.hooks.TailCall;
import dev.knotwork.protocol.Place;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The items of one {@code map} or {@code fork} in a program's {@code main}. If they are ordered, the caller runs the
 * lambdas. If not, helper threads take items in order, and another helper starts whenever all are inside the lambda.
 */
final class MainBranches {
    private record Returned(@Nullable Object value) {}

    private record Threw(Throwable thrown) {}

    private final MainDispatcher dispatcher;
    private final Batch batch;
    private final int size;
    private final Semaphore threads;

    /** Each is null, and then a Returned, a Threw or a Sent, until it is taken. */
    private final AtomicReferenceArray<@Nullable Object> outcomes;

    private final AtomicInteger next = new AtomicInteger();

    /** No item from here on is started, because an earlier one has failed. */
    private final AtomicInteger end;

    /** How many items have their results. */
    private final AtomicInteger ended = new AtomicInteger();

    /** The helpers that are not inside the lambda. */
    private final AtomicInteger spare = new AtomicInteger();

    /** The helper of each item that is running on one. */
    private final Map<Integer, MainWait> helpers = new ConcurrentHashMap<>(0);

    private final HelperRoom room = new HelperRoom();

    /** Null unless the turn of each item's call depends on the earlier items' alone. */
    private final Batch.@Nullable Origin start;

    private volatile int taken;
    private volatile boolean isOver;
    private volatile @Nullable KeptCalls kept;
    private boolean helped;
    private volatile int awaited = -1;
    private volatile @Nullable Thread taker;

    MainBranches(MainDispatcher dispatcher, Batch batch, Semaphore threads) {
        this.dispatcher = dispatcher;
        this.batch = batch;
        this.size = batch.size();
        this.threads = threads;
        this.outcomes = new AtomicReferenceArray<>(size);
        this.end = new AtomicInteger(size);
        this.start = batch.origin();
    }

    /** Hands the batch its results. Once it turns one down, the rest are only waited for, while they keep ending. */
    void finish() {
        long began = System.nanoTime();
        int index = 0;
        try {
            while (index < size && hasOutcome(index) && batch.accept(valueOf(await(index)))) {
                outcomes.setRelease(index, null);
                taken = ++index;
            }
            if (helped) {
                awaitRest(index + 1, batch.patience(System.nanoTime() - began));
            }
        } finally {
            kept = kept != null ? kept : ItemScope.keptCalls();
            end.set(0);
            isOver = true;
            for (int last = Math.min(size, next.get()); index < last; index++) {
                withdraw(index);
            }
        }
    }

    private void awaitRest(int from, long patience) {
        taker = Thread.currentThread();
        long until = System.nanoTime() + patience;
        for (int index = from, seen = ended.get(); index < end.get(); ) {
            ItemScope.stopIfWithdrawn();
            awaited = index;
            if (isReady(outcomes.get(index))) {
                index++;
            } else if (System.nanoTime() - until < 0 && !Thread.currentThread().isInterrupted()) {
                LockSupport.parkNanos(this, until - System.nanoTime());
            } else if (seen != ended.get()) {
                seen = ended.get();
                until = System.nanoTime() + patience;
            } else {
                kept = batch.giveUp(index);
                return;
            }
        }
    }

    private void withdraw(int index) {
        if (outcomes.get(index) instanceof MainDispatcher.Sent sent) {
            MainWait.withdraw(sent.call(), kept);
        }
    }

    void start() {
        helped = !batch.isOrdered() && addHelper();
        if (!helped) {
            runNext(null);
        }
    }

    /** Whether an item has been or will be run. */
    private boolean hasOutcome(int index) {
        // Sending later items' calls before waiting for this one's is what makes them parallel.
        boolean more = !helped;
        while (more && !isReady(outcomes.get(index))) {
            more = runNext(null);
            // What kept helpers away may have passed.
            helped = more && !batch.isOrdered() && addHelper();
            more &= !helped;
        }
        return index < end.get() || outcomes.get(index) != null;
    }

    /** Starts the only item, for any number of joins. */
    Fork<?> fork() {
        start();
        if (outcomes.get(0) instanceof MainDispatcher.Sent sent) {
            sent.call().whenDone(() -> {
                if (sent.call().hasEndedOutOfTurn()) {
                    Thread.ofVirtual()
                            .uncaughtExceptionHandler((_, _) -> {})
                            .start(batch::outOfTurn); // It may never be joined.
                }
            });
        }
        return new Fork<@Nullable Object>() {
            @GuardedBy("this")
            private @Nullable Object joined;

            @Override
            public synchronized @Nullable Object join() {
                if (joined == null) {
                    MainDispatcher.beforeWaiting();
                    // The call is the forker's, so a joiner that is withdrawn leaves it be.
                    if (await(0) instanceof MainDispatcher.Sent sent) {
                        Thread joiner = Thread.currentThread();
                        sent.call().whenDone(() -> LockSupport.unpark(joiner));
                        MainWait.until(sent.call()::isDone, sent.call()::urge);
                    }
                    try {
                        joined = new Returned(valueOf(await(0)));
                    } catch (Throwable thrown) {
                        joined = new Threw(thrown);
                    }
                }
                return valueOf(joined);
            }
        };
    }

    private static boolean isReady(@Nullable Object outcome) {
        return outcome instanceof MainDispatcher.Sent sent ? sent.call().isDone() : outcome != null;
    }

    private @Nullable Object valueOf(Object outcome) {
        return switch (outcome) {
            case MainDispatcher.Sent sent
            when MainDispatcher.endsOutOfTurn(sent) -> {
                end.set(0);
                yield batch.outOfTurn();
            }
            case MainDispatcher.Sent sent -> dispatcher.receive(sent);
            case Threw threw -> throw Blocking.rethrow(threw.thrown);
            default -> ((Returned) outcome).value;
        };
    }

    /** Waits for an item's lambda. One thread at a time may call it. */
    private Object await(int index) {
        Object outcome = outcomes.get(index);
        if (outcome != null) {
            return outcome;
        }
        taker = Thread.currentThread();
        awaited = index;
        MainWait.until(() -> outcomes.get(index) != null, () -> {
            MainWait helper = helpers.get(index);
            if (helper != null) {
                helper.urge();
            }
        });
        return Objects.requireNonNull(outcomes.get(index));
    }

    private boolean noneIsLeft() {
        return next.get() >= end.get();
    }

    private boolean addHelper() {
        if (noneIsLeft() || !MainDispatcher.unchecked(dispatcher.deadlocks::allowHelper) || !threads.tryAcquire()) {
            return false;
        }
        spare.incrementAndGet();
        MainDispatcher.unchecked(() -> Thread.startVirtualThread(() -> {
            room.enter(this::noneIsLeft);
            try {
                MainWait helper = MainWait.beginHelper(room);
                boolean more = true;
                while (more) {
                    more = runNext(helper);
                }
            } finally {
                room.leave();
                threads.release();
            }
        }));
        return true;
    }

    private boolean runNext(@Nullable MainWait helper) {
        int index = next.getAndUpdate(place -> Math.min(place + 1, size));
        if (index >= end.get()) {
            return false;
        }
        long began = System.nanoTime();
        Object outcome;
        if (helper != null) {
            helpers.put(index, helper);
        }
        try {
            Object value = apply(index);
            outcome = value instanceof TailCall tail && !isOver
                    ? dispatcher.send(tail, placeOf(index))
                    : new Returned(value);
        } catch (Throwable thrown) {
            end.accumulateAndGet(index + 1, Math::min);
            outcome = new Threw(thrown);
        }
        if (helper != null) {
            dispatcher.withdrawEarlyCalls();
            helpers.remove(index);
        }
        // Sending counts too, since passing a new Ref waits for a sync, which items side by side can share.
        if (System.nanoTime() - began > BranchLimits.SLOW_ITEM_NANOS) {
            batch.slow();
        }
        outcomes.set(index, outcome);
        if (batch.hasStopped() && end.getAndAccumulate(index + 1, Math::min) > index + 1) {
            batch.stopped();
        }
        if (isOver) {
            withdraw(index);
        }
        if (outcome instanceof MainDispatcher.Sent sent) {
            wake(index);
            sent.call().whenDone(() -> ended(index));
            if (helper != null && sent.call().keptBytes() > 0) {
                // The call keeps this item's objects, so the next item needs room of its own.
                room.leave();
                room.enter(this::noneIsLeft);
            }
        } else {
            ended(index);
        }
        return true;
    }

    private @Nullable Place placeOf(int index) {
        int passed = taken;
        return start == null
                ? null
                : new Place(start.map(), start.first() + index, passed > 0 ? start.first() + passed : start.returned());
    }

    private void ended(int index) {
        ended.incrementAndGet();
        wake(index);
    }

    private void wake(int index) {
        if (awaited == index) {
            LockSupport.unpark(taker);
        }
    }

    private @Nullable Object apply(int index) {
        // A caller that runs its own lambdas is not counted, so for it this never reaches 0.
        if (spare.decrementAndGet() == 0) {
            addHelper();
        }
        Batch outer = MainDispatcher.BATCH.get();
        MainDispatcher.BATCH.set(batch);
        try {
            return batch.run(index);
        } finally {
            MainDispatcher.BATCH.set(outer);
            spare.incrementAndGet();
        }
    }
}
