package dev.knotwork.code.branch;

import static dev.knotwork.code.branch.Batch.STOPPED;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.guard.runtime.Loan;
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
final class Trial {
    /** The sign bit of {@link #running}: no more items may start. */
    private static final int CLOSED = Integer.MIN_VALUE;

    /** What it has marked. Its parent's {@link Sequence} decides when the marks come off. */
    final Loan loan = new Loan();

    final Sequence parent;
    final LambdaSite site;

    private final Runner runner;
    private final Set<Object> parentsLocals;
    private final IntFunction<?> lambda;
    private final AtomicInteger running = new AtomicInteger();
    private final AtomicReferenceArray<@Nullable Thread> threads;
    private final Map<Integer, List<Runnable>> output = new ConcurrentHashMap<>(0);
    private final ConcurrentLinkedQueue<Thread> waiting = new ConcurrentLinkedQueue<>();

    /** The items that were stopped before they started a class, with its name. */
    final Map<Integer, String> unstarted = new ConcurrentHashMap<>(0);

    /** Whether something of Knotwork's, such as a callee's failure, has been thrown through an item. */
    private volatile boolean isDisturbed;

    /** Whether an item may end in a call that takes a first answer, since that will be one of the {@link Drafts}. */
    volatile boolean takesDrafts;

    /** It is null unless the trial was given up. */
    volatile @Nullable KeptCalls kept;

    private volatile boolean withdrawn;

    @GuardedBy("this")
    private boolean isChecking;

    /** Why an item was stopped, in words that follow "because", or null if none was. */
    private volatile @Nullable String reason;

    Trial(Runner runner, Sequence parent, LambdaSite site, int size, IntFunction<?> lambda) {
        this.runner = runner;
        this.parent = parent;
        this.site = site;
        this.lambda = lambda;
        parentsLocals = parent.threadLocals();
        threads = new AtomicReferenceArray<>(size);
    }

    /** Runs one item, and returns its result or {@link Batch#STOPPED}. */
    @Nullable
    Object run(int index) {
        if (parent.isWithdrawn() || running.getAndUpdate(count -> count < 0 ? count : count + 1) < 0) {
            return STOPPED;
        }
        threads.setRelease(index, Thread.currentThread());
        try {
            return attempt(index);
        } finally {
            threads.setRelease(index, null);
            if (running.decrementAndGet() == CLOSED) {
                fallIdle();
            }
        }
    }

    private @Nullable Object attempt(int index) {
        Sequence outer = runner.sequence();
        Sequence item = new Sequence(runner, this, parentsLocals);
        ItemScope scope = new ItemScope(item, !runner.canStartOver());
        Throwable ending = null;
        runner.setSequence(item);
        scope.enter();
        try {
            Object result;
            try {
                result = lambda.apply(index);
            } finally {
                item.settle();
            }
            stopIfOutOfTurn(result);
            return wasStopped(scope) ? STOPPED : prepare(result);
        } catch (Throwable thrown) {
            ending = thrown;
            // In main, the items beside it may have taken the memory. A worker tries the whole call again by itself.
            if (wasStopped(scope) || (thrown instanceof OutOfMemoryError && !runner.canStartOver())) {
                return STOPPED;
            }
            throw thrown;
        } finally {
            scope.exit();
            runner.setSequence(outer);
            String kept = scope.fallback() == null ? null : scope.fallback().keptAt(ending);
            if (kept != null) {
                runner.abort("A map in main stopped an item that ran ahead of its turn, because " + reason
                        + ". The loader of a cache caught that, and the cache has kept its fallback, at " + kept
                        + ". Fill that cache before the map, or let the loader pass an Error on.");
            }
            if (item.isDisturbed()) {
                isDisturbed = true;
            }
            if (scope.unstarted != null) {
                unstarted.put(index, scope.unstarted);
            }
            List<Runnable> printed = scope.refusal() == null ? item.takeOutput() : List.of();
            if (!printed.isEmpty()) {
                output.put(index, printed);
            }
        }
    }

    /** A fork cannot be run again in its turn without its parent, and a first answer may rest on what nothing reports. */
    private void stopIfOutOfTurn(@Nullable Object result) {
        if ((runner.takesFirstAnswer(result) && !takesDrafts)
                || (threads.length() == 1 && runner.mayReadOutside(result))) {
            throw Sequence.stop(Sequence.READS_OUTSIDE);
        }
    }

    /** Nothing that its items do counts any longer. Those that are running stop at their next loop or wait. */
    synchronized void withdraw() {
        if (withdrawn) {
            return;
        }
        withdrawn = true;
        close();
        if (!areIdle()) {
            // Checks make the JIT compile the program again, and most items end by themselves.
            CompletableFuture.delayedExecutor(BranchLimits.STOP_AFTER.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(this::startChecking);
            for (int index = 0; index < threads.length(); index++) {
                LockSupport.unpark(threads.get(index));
            }
        }
    }

    private synchronized void startChecking() {
        if (!areIdle()) {
            isChecking = true;
            runner.needChecks(1);
        }
    }

    boolean isWithdrawn() {
        return withdrawn || parent.isWithdrawn();
    }

    private synchronized void fallIdle() {
        if (isChecking) {
            isChecking = false;
            runner.needChecks(-1);
        }
        waiting.forEach(LockSupport::unpark);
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

    boolean isDisturbed() {
        return isDisturbed;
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
            fallIdle();
        }
    }

    /** Whether no lambda relies on its marks any longer. */
    boolean areIdle() {
        return running.get() == CLOSED;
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
                if (blocked >= BranchLimits.DEADLOCK_POLLS || (runner.canStartOver() && !runner.mayBranch())) {
                    throw parent.conflict(
                            site,
                            "The code at " + LambdaSite.place()
                                    + " holds a lock while it changes what an unfinished fork"
                                    + " has captured. Join the fork first.");
                }
                // A timed wait would keep a worker's slot, which the lambdas may need.
                CompletableFuture<Boolean> poll = new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, BranchLimits.DEADLOCK_POLL.toMillis(), TimeUnit.MILLISECONDS);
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
