package dev.knotwork.cli.program;

import dev.knotwork.Fork;
import dev.knotwork.client.Blocking;
import dev.knotwork.code.branch.Batch;
import dev.knotwork.code.branch.Limits;
import dev.knotwork.code.hooks.TailCall;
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

    /** The helpers that are not inside the lambda. */
    private final AtomicInteger spare = new AtomicInteger();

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
    }

    /** Hands the batch its results. Once it turns one down, the rest are only waited for. */
    void finish() {
        try {
            boolean wanted = true;
            for (int index = 0; index < size && hasOutcome(index); index++) {
                Object outcome = take(index);
                wanted = wanted && batch.accept(valueOf(outcome));
            }
        } finally {
            end.set(0);
        }
    }

    void start() {
        helped = !batch.isOrdered() && addHelper();
        if (!helped) {
            runNext();
        }
    }

    /** Whether an item has been or will be run. */
    private boolean hasOutcome(int index) {
        // Sending later items' calls before waiting for this one's is what makes them parallel.
        boolean more = !helped;
        while (more && !isReady(outcomes.get(index))) {
            more = runNext();
            // What kept helpers away may have passed.
            helped = more && !batch.isOrdered() && addHelper();
            more &= !helped;
        }
        return index < end.get() || outcomes.get(index) != null;
    }

    /** Waits for an item's lambda. One thread at a time may call it. */
    private Object take(int index) {
        Object outcome = await(index);
        outcomes.setRelease(index, null);
        return outcome;
    }

    /** Starts the only item, for any number of joins. */
    Fork<?> fork() {
        start();
        return new Fork<@Nullable Object>() {
            private @Nullable Object joined;

            @Override
            public synchronized @Nullable Object join() {
                if (joined == null) {
                    MainDispatcher.beforeWaiting();
                    try {
                        joined = new Returned(valueOf(take(0)));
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
            case MainDispatcher.Sent sent -> dispatcher.receive(sent);
            case Threw threw -> throw Blocking.rethrow(threw.thrown);
            default -> ((Returned) outcome).value;
        };
    }

    private Object await(int index) {
        Object outcome = outcomes.get(index);
        if (outcome != null) {
            return outcome;
        }
        taker = Thread.currentThread();
        awaited = index;
        while ((outcome = outcomes.get(index)) == null) {
            LockSupport.park(this);
            if (Thread.interrupted()) {
                throw Blocking.interrupted(new InterruptedException());
            }
        }
        return outcome;
    }

    private boolean addHelper() {
        if (next.get() >= end.get()
                || !MainDispatcher.unchecked(dispatcher.deadlocks::allowHelper)
                || !threads.tryAcquire()) {
            return false;
        }
        spare.incrementAndGet();
        MainDispatcher.unchecked(() -> Thread.startVirtualThread(() -> {
            try {
                boolean more = true;
                while (more) {
                    more = runNext();
                }
            } finally {
                threads.release();
            }
        }));
        return true;
    }

    private boolean runNext() {
        int index = next.getAndUpdate(place -> Math.min(place + 1, size));
        if (index >= end.get()) {
            return false;
        }
        long began = System.nanoTime();
        Object outcome;
        try {
            Object value = apply(index);
            outcome = value instanceof TailCall tail ? dispatcher.send(tail) : new Returned(value);
        } catch (Throwable thrown) {
            end.accumulateAndGet(index + 1, Math::min);
            outcome = new Threw(thrown);
        }
        // Sending counts too, since passing a new Ref waits for a sync, which items side by side can share.
        if (System.nanoTime() - began > Limits.SLOW_ITEM_NANOS) {
            batch.slow();
        }
        outcomes.set(index, outcome);
        if (batch.hasStopped() && end.getAndAccumulate(index + 1, Math::min) > index + 1) {
            batch.stopped();
        }
        if (awaited == index) {
            LockSupport.unpark(taker);
        }
        return true;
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
