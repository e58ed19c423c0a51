package dev.knotwork.cli.program;

import dev.knotwork.Fork;
import dev.knotwork.client.Blocking;
import dev.knotwork.code.hooks.TailCall;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The items of one {@code map} or {@code fork} in a program's {@code main}. Helper threads take items in order, and
 * another helper starts whenever all are inside the lambda. So lambdas that only name a call need a few threads for
 * millions of items, and lambdas that wait get a thread each. With no helper, the caller runs the lambdas.
 */
final class MainBranches {
    private record Returned(@Nullable Object value) {}

    private record Threw(Throwable thrown) {}

    final StaticChecks checks = new StaticChecks();

    private final MainDispatcher dispatcher;
    private final @Nullable Object[] items;
    private final Function<@Nullable Object, ?> function;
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

    MainBranches(
            MainDispatcher dispatcher,
            @Nullable Object[] items,
            Function<@Nullable Object, ?> function,
            Semaphore threads) {
        this.dispatcher = dispatcher;
        this.items = items;
        this.function = function;
        this.threads = threads;
        this.outcomes = new AtomicReferenceArray<>(items.length);
        this.end = new AtomicInteger(items.length);
    }

    int size() {
        return items.length;
    }

    void start(boolean mayUseThreads) {
        helped = mayUseThreads && addHelper();
        if (!helped) {
            runNext();
        }
    }

    /** Waits for an item, and returns its result or throws what it threw. One thread at a time may call it. */
    @Nullable
    Object take(int index) {
        if (!helped) {
            // Sending later items' calls before waiting for this one's is what makes them parallel.
            boolean more = true;
            while (more && !isReady(outcomes.get(index))) {
                more = runNext();
            }
        }
        Object outcome = await(index);
        outcomes.setRelease(index, null);
        return valueOf(outcome);
    }

    void abandon() {
        end.set(0);
    }

    /** The only item, for any number of joins. */
    Fork<?> asFork() {
        return new Fork<@Nullable Object>() {
            private @Nullable Object joined;

            @Override
            public synchronized @Nullable Object join() {
                if (joined == null) {
                    try {
                        joined = new Returned(take(0));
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
        if (next.get() >= end.get() || !threads.tryAcquire()) {
            return false;
        }
        spare.incrementAndGet();
        Thread.startVirtualThread(() -> {
            try {
                boolean more = true;
                while (more) {
                    more = runNext();
                }
            } finally {
                threads.release();
            }
        });
        return true;
    }

    private boolean runNext() {
        int index = next.getAndUpdate(place -> Math.min(place + 1, items.length));
        if (index >= end.get()) {
            return false;
        }
        Object outcome;
        try {
            outcome = checks.during(() -> {
                Object value = apply(items[index]);
                return value instanceof TailCall tail ? dispatcher.send(tail) : new Returned(value);
            });
        } catch (Throwable thrown) {
            end.accumulateAndGet(index + 1, Math::min);
            outcome = new Threw(thrown);
        }
        outcomes.set(index, outcome);
        if (awaited == index) {
            LockSupport.unpark(taker);
        }
        return true;
    }

    private @Nullable Object apply(@Nullable Object item) {
        // A caller that runs its own lambdas is not counted, so for it this never reaches 0.
        if (spare.decrementAndGet() == 0) {
            addHelper();
        }
        try {
            return function.apply(item);
        } finally {
            spare.incrementAndGet();
        }
    }
}
