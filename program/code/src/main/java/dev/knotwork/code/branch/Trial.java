package dev.knotwork.code.branch;

import dev.knotwork.guard.runtime.Scope;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Lambdas that run ahead of their turn, on any threads, while all that they share is marked. */
final class Trial extends Marks {
    /** Takes the place of the result of an item that was stopped. */
    static final Object STOPPED = new Object();

    /** The sign bit of {@link #running}: no more items may start. */
    private static final int CLOSED = Integer.MIN_VALUE;

    private final Runner runner;
    private final Sequence parent;
    private final Site site;
    private final Set<Object> parentsLocals;
    private final IntFunction<?> lambda;
    private final AtomicInteger running = new AtomicInteger();
    private final AtomicReferenceArray<@Nullable Thread> threads;
    private final Map<Integer, List<Runnable>> output = new ConcurrentHashMap<>(0);
    private final ConcurrentLinkedQueue<Thread> waiting = new ConcurrentLinkedQueue<>();

    /** Why an item was stopped, in words that follow "because", or null if none was. */
    private volatile @Nullable String reason;

    Trial(Runner runner, Sequence parent, Site site, int size, IntFunction<?> lambda) {
        this.runner = runner;
        this.parent = parent;
        this.site = site;
        this.lambda = lambda;
        parentsLocals = parent.threadLocals();
        threads = new AtomicReferenceArray<>(size);
    }

    /** Runs one item, and returns its result or {@link #STOPPED}. */
    @Nullable
    Object run(int index) {
        if (running.getAndUpdate(count -> count < 0 ? count : count + 1) < 0) {
            return STOPPED;
        }
        threads.setRelease(index, Thread.currentThread());
        try {
            return attempt(index);
        } finally {
            threads.setRelease(index, null);
            if (running.decrementAndGet() == CLOSED) {
                waiting.forEach(LockSupport::unpark);
            }
        }
    }

    private @Nullable Object attempt(int index) {
        Sequence outer = runner.sequence();
        Sequence item = new Sequence(runner, true, parentsLocals);
        Scope scope = new Scope(Scope.Kind.TRIAL, "a lambda");
        runner.setSequence(item);
        scope.enter();
        try {
            Object result;
            try {
                result = lambda.apply(index);
            } finally {
                item.settle();
            }
            return wasStopped(scope) ? STOPPED : prepare(result);
        } catch (Throwable thrown) {
            if (wasStopped(scope)) {
                return STOPPED;
            }
            throw thrown;
        } finally {
            scope.exit();
            runner.setSequence(outer);
            List<Runnable> printed = scope.refusal() == null ? item.takeOutput() : List.of();
            if (!printed.isEmpty()) {
                output.put(index, printed);
            }
        }
    }

    private @Nullable Object prepare(@Nullable Object result) {
        Scope runtime = new Scope(Scope.Kind.RUNTIME, "").enter();
        try {
            return runner.prepare(result);
        } finally {
            runtime.exit();
        }
    }

    /** Any refusal counts. If it was for breaking a rule, the item meets it again when it runs in order. */
    private boolean wasStopped(Scope scope) {
        Error refusal = scope.refusal();
        if (refusal != null && reason == null) {
            reason = refusal.getMessage();
        }
        return refusal != null;
    }

    @Nullable
    String reason() {
        return reason;
    }

    /** Hands over what an item printed. */
    List<Runnable> takeOutput(int index) {
        List<Runnable> printed = output.isEmpty() ? null : output.remove(index);
        return printed == null ? List.of() : printed;
    }

    /** No more items may start. */
    void close() {
        if (running.updateAndGet(count -> count | CLOSED) == CLOSED) {
            waiting.forEach(LockSupport::unpark);
        }
    }

    @Override
    boolean areIdle() {
        return running.get() == CLOSED;
    }

    @Override
    void beforeChange() {
        awaitIdle();
    }

    /**
     * Waits until it is closed and its last lambda has returned. The wait may come in the middle of a write, as in
     * {@code Vector.add}, when this thread holds a monitor that one of the lambdas needs. That is a conflict.
     */
    void awaitIdle() {
        if (areIdle()) {
            return;
        }
        Thread thread = Thread.currentThread();
        waiting.add(thread);
        try {
            for (int blocked = 0; !areIdle(); blocked = isBlocked() ? blocked + 1 : 0) {
                if (blocked >= Limits.DEADLOCK_POLLS || (runner.canStartOver() && !runner.mayBranch())) {
                    throw parent.conflict(
                            site,
                            "The code at " + Site.place() + " holds a lock while it changes what an unfinished fork"
                                    + " has captured. Join the fork first.");
                }
                // A timed wait would keep a worker's slot, which the lambdas may need.
                CompletableFuture<Boolean> poll = new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, Limits.DEADLOCK_POLL.toMillis(), TimeUnit.MILLISECONDS);
                var _ = poll.thenRun(() -> LockSupport.unpark(thread));
                runner.await(() -> areIdle() || poll.isDone());
                poll.cancel(false);
            }
        } finally {
            waiting.remove(thread);
        }
    }

    private boolean isBlocked() {
        for (int index = 0; index < threads.length(); index++) {
            Thread thread = threads.get(index);
            if (thread != null && thread.getState() == Thread.State.BLOCKED) {
                return true;
            }
        }
        return false;
    }
}
