package dev.knotwork.code.branch;

import dev.knotwork.guard.runtime.Effects;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.Loan;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.guard.runtime.ThreadLocals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Code that runs from start to end on one thread: a function's body, a thread of {@code main}, or one tried item. It
 * keeps the marks of its own branches, and the output that must wait for them.
 *
 * <p>Marking stops at an object that is already marked, so later marks rely on earlier ones, and an item's on its
 * parent's. That is why they come off in the reverse order, and why an item does not end before its own branches.
 * An object that is still marked once a sequence has given back its own must belong to a parent.
 */
public final class Sequence {
    static final String READS_OUTSIDE = "calls a function that can read a file";

    private final Runner runner;
    private final boolean tried;

    /** What it is an item of, if it is tried. */
    private final @Nullable Trial trial;

    /** The thread-locals that have a value on the threads that it stands in for. */
    private final Set<Object> parentsLocals;

    private final Deque<Trial> open = new ArrayDeque<>(2);

    /** The forks on trial and the output, in plain Java's order, from the first that cannot be passed on yet. */
    private final Deque<Object> pending = new ArrayDeque<>(2);

    /** Whether it has a fork that it has not yet seen succeed. One that was stopped can have given back its marks. */
    private boolean awaitsForks;

    /** Its thread is doing the work of a branch, so a write is not the program's. */
    boolean suspended;

    /** In {@code main}, whether it has marks on or is about to. Other threads read it. */
    volatile boolean hasMarks;

    /** A fork of its own that was stopped, and that it has therefore run ahead of. */
    private volatile @Nullable TriedFork overtaken;

    /** If it is tried: whether it has used a cache, and whether something of Knotwork's has been thrown through it. */
    private volatile boolean usesCaches;

    private volatile boolean isDisturbed;

    /** Whether the same would be thrown if it were tried again. */
    private volatile boolean wouldRecur;

    private final Thread thread = Thread.currentThread();

    /** The innermost map that it is running in order. */
    @Nullable
    OrderedRun ordered;

    Sequence(Runner runner, @Nullable Trial trial, Set<Object> parentsLocals) {
        this.runner = runner;
        this.trial = trial;
        tried = trial != null;
        this.parentsLocals = parentsLocals;
    }

    static Sequence of(Runner runner) {
        Sequence sequence = runner.sequence();
        if (sequence == null) {
            sequence = new Sequence(runner, null, Set.of());
            runner.setSequence(sequence);
        }
        return sequence;
    }

    public boolean isTried() {
        return tried;
    }

    /** Whether plain Java may have yet to come this far in the body or the thread, or may never come this far. */
    public boolean isAhead() {
        return tried || awaitsForks || (ordered != null && ordered.isAhead());
    }

    /** Comes before a call is made again in its turn. It returns only if that is now. */
    public void awaitTurn() {
        beforeEffect("makes a call that must wait for its turn");
    }

    boolean isWithdrawn() {
        return trial != null && trial.isWithdrawn();
    }

    /** What keeps its calls, if it is part of a trial that was given up. */
    @Nullable
    KeptCalls keptCalls() {
        KeptCalls kept = trial == null ? null : trial.kept;
        return kept != null || trial == null ? kept : trial.parent.keptCalls();
    }

    /** Those that a lambda would see on this thread, and would miss on another. */
    Set<Object> threadLocals() {
        return Guard.isInstalled() ? ThreadLocals.ofThisThread(parentsLocals) : parentsLocals;
    }

    /**
     * The write barrier calls this before a write to a marked object, and it may wait or throw.
     *
     * @param target null for static state, or {@link Effects#ANY} for an effect outside the heap
     */
    public void beforeWrite(@Nullable Object target) {
        boolean isAlone = !tried && isSettled() && ordered == null;
        if (suspended || isAlone) {
            return;
        }
        if (target == Effects.ANY) {
            if (Effects.isPrograms()) {
                beforeEffect("uses a stream, a lock, native code or another thread");
            }
            return;
        }
        settle();
        if (tried && target == null) {
            throw stop("changes static state");
        } else if (tried && target != null && Loan.isLent(target)) {
            throw stop("changes a shared " + target.getClass().getTypeName());
        }
    }

    /** Comes before the program waits for a call. One that can read a file is made only in its turn. */
    public void beforeCall(boolean mayReadOutside) {
        ItemScope.stopIfWithdrawn();
        stopIfAheadOfFork();
        if (mayReadOutside) {
            beforeEffect(READS_OUTSIDE);
        }
    }

    /** Comes before something that cannot be undone, and returns only if plain Java would do it now. */
    private void beforeEffect(String what) {
        if (tried) {
            throw stop(what);
        }
        settle();
        if (ordered != null) {
            ordered.beforeEffect();
            if (ordered.isAhead()) {
                throw runner.conflict("A lambda " + what + " while an earlier item's call is under way.");
            }
        }
    }

    /** Comes before each use of a thread-local. A library's own is a cache, unless the parent's thread has it too. */
    public void beforeUse(ThreadLocal<?> local, boolean byAuthors) {
        if (tried && (byAuthors || parentsLocals.contains(local))) {
            throw stop("uses a thread-local");
        }
    }

    /**
     * Comes before each use of a {@code @Cache}. An item that is stopped afterwards may leave it half made, and only a
     * worker can put that right.
     */
    public void beforeCacheUse() {
        if (trial == null || usesCaches) {
            return;
        }
        if (runner.canStartOver()) {
            usesCaches = true;
            trial.parent.beforeCacheUse();
            spoilIfLeftHalfMade();
        } else if (Scope.current() instanceof ItemScope) {
            throw stop("uses a field that has @Cache");
        }
    }

    /** Comes before a write to a listed library's cache. Those withstand an error, unless they store what comes of it. */
    public void beforeLibraryCacheWrite() {
        if (isDisturbed) {
            beforeCacheUse();
        }
    }

    /** Notes that something of Knotwork's is about to be thrown through this tried item. */
    public void disturb(boolean recurs) {
        if (recurs) {
            wouldRecur = true;
        }
        isDisturbed = true;
        spoilIfLeftHalfMade();
    }

    boolean isDisturbed() {
        return isDisturbed;
    }

    private void spoilIfLeftHalfMade() {
        if (trial != null && usesCaches && isDisturbed) {
            if (wouldRecur) {
                trial.site.conflicted = true;
            }
            runner.spoil();
        }
    }

    /** Ends a tried item. The barrier remembers that, so it does not matter whether the item catches it. */
    static Error stop(String what) {
        return Scope.refuse("its lambda " + what);
    }

    /** Prints something, now or when plain Java would have got this far. */
    public void output(Runnable print) {
        Scope scope = Scope.current();
        if (tried && scope != null && scope.kind() == Scope.Kind.INITIALIZER) {
            print.run(); // It will not run again, even if this item does.
        } else {
            output(ordered, print);
        }
    }

    synchronized void output(@Nullable OrderedRun within, Runnable print) {
        if (within == null || !within.holds(print)) {
            pending.add(print);
            flush();
        }
    }

    /** Passes on the output that no fork holds up. A fork that was stopped holds up all that follows, for good. */
    synchronized void flush() {
        while (!tried && !pending.isEmpty()) {
            if (pending.getFirst() instanceof TriedFork fork && !fork.hasSucceeded()) {
                return;
            }
            switch (pending.removeFirst()) {
                case TriedFork fork -> fork.output().reversed().forEach(pending::addFirst);
                case Object print -> ((Runnable) print).run();
            }
        }
    }

    /** All that a tried item and its forks have printed, once it has {@linkplain #finish finished}. */
    synchronized List<Runnable> takeOutput() {
        if (pending.isEmpty()) {
            return List.of();
        }
        List<Runnable> output = new ArrayList<>();
        for (Object next : pending) {
            output.addAll(next instanceof TriedFork fork ? fork.output() : List.of((Runnable) next));
        }
        pending.clear();
        return Collections.unmodifiableList(output);
    }

    void add(Trial marked) {
        open.add(marked);
    }

    /** Comes before a fork's objects are marked, since it may take off marks that those would rely on. */
    void makeRoom() {
        if (open.size() >= BranchLimits.MOST_OPEN_FORKS) {
            finish();
            release();
        }
    }

    void add(TriedFork fork) {
        synchronized (this) {
            pending.add(fork);
        }
        open.add(fork.trial);
        awaitsForks = true;
    }

    /** Takes off the marks that nothing relies on. */
    void release() {
        while (!open.isEmpty() && open.getLast().areIdle()) {
            open.removeLast().loan.close();
        }
        if (hasMarks && open.isEmpty()) {
            hasMarks = false;
        }
    }

    private boolean isSettled() {
        return open.isEmpty() && !awaitsForks;
    }

    /** Waits for every lambda that it has started, and takes off all its marks. */
    void settle() {
        if (isSettled()) {
            return;
        }
        suspended = true;
        try {
            open.forEach(Trial::awaitIdle);
            release();
        } finally {
            suspended = false;
        }
        finish();
    }

    /** Waits for the lambdas of its forks, joined or not, and throws if one is in conflict with what it did meanwhile. */
    public void finish() {
        for (TriedFork fork : forks()) {
            fork.trial.awaitIdle();
            if (!fork.hasSucceeded()) {
                synchronized (this) {
                    pending.clear(); // It may have come of what plain Java would never have seen.
                }
                throw conflict(fork.site, fork.trouble());
            }
        }
        awaitsForks = false;
        flush();
    }

    private synchronized List<TriedFork> forks() {
        List<TriedFork> forks = new ArrayList<>();
        for (Object next : pending) {
            if (next instanceof TriedFork fork) {
                forks.add(fork);
            }
        }
        return forks;
    }

    /** Any thread. What this sequence does from now on counts for nothing, and it may be waiting for the fork's change. */
    void hasOvertaken(TriedFork fork) {
        overtaken = fork;
        LockSupport.unpark(thread);
    }

    /** Any thread may ask. */
    public boolean isAheadOfFork() {
        return overtaken != null;
    }

    public void stopIfAheadOfFork() {
        TriedFork fork = overtaken;
        if (fork != null) {
            throw conflict(fork.site, fork.trouble());
        }
    }

    /** Gives up this sequence, which has run ahead of a lambda that it should have waited for. */
    RuntimeException conflict(LambdaSite site, String message) {
        site.conflicted = true;
        if (tried) {
            throw stop("has a branch that makes a change");
        }
        return runner.conflict(message);
    }
}
