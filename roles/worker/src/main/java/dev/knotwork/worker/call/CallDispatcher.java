package dev.knotwork.worker.call;

import dev.knotwork.Fork;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyCache;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.slot.Tally;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where one program's calls arrive on a worker. */
final class CallDispatcher implements Dispatcher {
    /** The latest refusal of a call from a thread that is no strand. */
    volatile @Nullable KnotworkException lastStray;

    /** The program's, which its code sees as the context class loader. */
    volatile @Nullable ClassLoader loader;

    final Exclusion exclusion = new Exclusion();

    private final KeyCache<Outcome> cache;

    CallDispatcher(KeyCache<Outcome> cache) {
        this.cache = cache;
    }

    @Override
    public Object attach(Routine routine) {
        return new Function(routine, this, cache);
    }

    @Override
    public @Nullable Object call(Routine routine, @Nullable Object[] arguments) throws Throwable {
        UserStrand strand = UserStrand.current();
        if (strand == null) {
            throw stray(routine.label() + " was called from a parallel stream or another thread inside a @Knot"
                    + " function. Write Knotwork.map or Knotwork.fork in its place.");
        }
        Function function = Function.of(routine);
        Outcome outcome;
        try {
            Arguments passed = request(strand, function, arguments);
            Key key = function.keyOf(passed.bytes(), strand);
            outcome = function.recall(key);
            if (outcome == null) {
                boolean aside = exclusion.stepAside(strand);
                try {
                    outcome = Wait.forCall(strand, function, key, passed.bytes());
                } finally {
                    comeBack(strand, aside);
                }
            }
            outcome = outcome.answering(passed);
        } catch (RuntimeException | Error failure) {
            throw strand.tainted(failure);
        }
        return function.deliver(outcome, strand);
    }

    /** Checks and counts a strand's request, and returns its arguments encoded. */
    static Arguments request(UserStrand strand, Function function, @Nullable Object[] arguments) {
        if (strand.initializers > 0) {
            throw new KnotworkException(function.label() + " was called from a class initializer. In place of the"
                    + " static field, call the function where its value is needed: it runs only once.");
        }
        if (strand.frame.depth() >= Heap.MAX_DEPTH) {
            throw Outcomes.Failure.TOO_DEEP.exception("Calls are nested too deep at " + function.label()
                    + ": the depth limit is " + Heap.MAX_DEPTH + ". Does the recursion ever end?");
        }
        function.tally(strand.lane.record).add(strand.slotIndex, Tally.Figure.REQUESTS, 1);
        return function.routine.signature().pass(arguments);
    }

    private KnotworkException stray(String message) {
        KnotworkException refusal = new KnotworkException(message);
        lastStray = refusal;
        return refusal;
    }

    @Override
    public List<@Nullable Object> map(
            Collection<?> items, java.util.function.Function<@Nullable Object, ?> function, boolean deferring) {
        UserStrand strand = UserStrand.current();
        if (strand == null || !mayBranch(strand) || items.size() < 2) {
            return mapHere(items, function);
        }
        if (exclusion.isHeld()) {
            return join(strand, new Branches(strand, items.toArray(), alone(function), deferring));
        }
        return new Branches(strand, items.toArray(), function, deferring).run(strand);
    }

    /** Has a lambda of a racy body run as that body does. */
    private java.util.function.Function<@Nullable Object, @Nullable Object> alone(
            java.util.function.Function<@Nullable Object, ?> lambda) {
        return item -> {
            exclusion.enter(Objects.requireNonNull(UserStrand.current()));
            try {
                return settle(lambda.apply(item));
            } finally {
                exclusion.leave();
            }
        };
    }

    private List<@Nullable Object> join(UserStrand strand, Branches branches) {
        boolean aside = exclusion.stepAside(strand);
        try {
            return branches.run(strand);
        } finally {
            comeBack(strand, aside);
        }
    }

    @Override
    public void waiting(Runnable wait) {
        UserStrand strand = UserStrand.current();
        boolean aside = strand != null && exclusion.stepAside(strand);
        try {
            wait.run();
        } finally {
            if (strand != null) {
                comeBack(strand, aside);
            }
        }
    }

    private void comeBack(UserStrand strand, boolean aside) {
        if (aside) {
            exclusion.enter(strand);
        }
    }

    @Override
    public Fork<?> fork(Supplier<?> branch, boolean deferring) {
        UserStrand strand = UserStrand.current();
        Function forker = strand == null ? null : strand.function;
        if (strand == null || forker == null || forker.joinsUnderLock || !mayBranch(strand)) {
            return forkHere(branch);
        }
        java.util.function.Function<@Nullable Object, ?> lambda = _ -> branch.get();
        Branches branches = new Branches(strand, new Object[1], exclusion.isHeld() ? alone(lambda) : lambda, deferring);
        branches.announce(strand);
        return new Fork<@Nullable Object>() {
            private volatile @Nullable List<@Nullable Object> result;

            @Override
            public @Nullable Object join() {
                List<@Nullable Object> known = result;
                if (known == null) {
                    UserStrand joiner = UserStrand.current();
                    if (joiner == null) {
                        throw stray("A Fork was joined from a parallel stream or another thread. Join it outside.");
                    }
                    if (joiner.locks > 0 && !branches.isFinished()) {
                        forker.joinsUnderLock = true;
                        throw joiner.tainted(new Body.StartOver());
                    }
                    known = CallDispatcher.this.join(joiner, branches);
                    result = known;
                }
                return known.getFirst();
            }
        };
    }

    /** Branches on other threads could need the lock or the class that this one holds. */
    private static boolean mayBranch(UserStrand strand) {
        return strand.locks == 0 && strand.initializers == 0;
    }

    @Override
    public void initializing(int change) {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.initializers += change;
        }
    }

    @Override
    public void locking(int change) {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.locks = Math.max(0, strand.locks + change);
        }
    }

    @Override
    public void mishap(Throwable failure) {
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.tainted(failure);
        }
    }

    @Override
    public void exit(int status, boolean halt) {
        String message = "A @Knot function tried to " + (halt ? "halt" : "exit") + " its JVM, with status " + status
                + ". Throw an exception instead.";
        UserStrand strand = UserStrand.current();
        throw strand == null ? stray(message) : strand.tainted(new KnotworkException(message));
    }
}
