package dev.knotwork.code.branch;

import dev.knotwork.code.branch.OrderedRun.Until;
import dev.knotwork.values.call.Outcomes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One {@code map}. It goes back and forth between running its items in order and trying them, until all have results. */
final class MapRun {
    private final Branching branching;
    private final Runner runner;
    private final Sequence parent;
    private final Items items;
    private final int size;
    private final Function<@Nullable Object, ?> lambda;
    private final Style style;
    private final LambdaSite site;
    private final List<@Nullable Object> results;

    /** Items have run in order, and may have changed the collection. */
    private boolean mayHaveChanged;

    private final boolean isInTurn;
    private long id = ThreadLocalRandom.current().nextLong();

    /** The rest must run in order. */
    private boolean isUntriable;

    /** How many items ran in order when a call last had to wait for its turn. */
    private int stride;

    /** The trial that has been started, and whose results are not in yet. */
    private @Nullable Tried tried;

    /** For how long the last trial waited in vain before it was given up, or 0 if it was not. */
    private long vainNanos;

    private final List<KeptCalls> kept = new ArrayList<>(0);

    MapRun(
            Branching branching,
            Items items,
            Function<@Nullable Object, ?> lambda,
            Style style,
            List<@Nullable Object> results) {
        this.branching = branching;
        this.runner = branching.runner;
        this.items = items;
        this.lambda = lambda;
        this.style = style;
        this.results = results;
        parent = Sequence.of(runner);
        isInTurn = !parent.isAhead();
        size = items.forecast.size();
        site = branching.siteOf(lambda);
    }

    List<@Nullable Object> run() {
        try {
            runAhead();
        } finally {
            endTrial();
            kept.forEach(KeptCalls::withdraw);
        }
        return InOrder.map(runner, items.iterator, lambda, results, () -> true);
    }

    private void runAhead() {
        if (style == Style.ONLY_CALL && !site.waits && !site.careful && runner.canStartOver()) {
            runInOrder(Until.WAITING_OR_SLOW);
        } else if (site.dearMarkingNanos > 0) {
            runInOrder(Until.MARKING_PAYS);
        }
        Set<String> classes = new HashSet<>(0);
        for (int trials = 1; results.size() < size; trials++) {
            if (tried == null) {
                startTrial(results.size());
            }
            Tried started = tried;
            if (started == null) {
                return;
            }
            started.finish();
            endTrial();
            started.trial.awaitIdle();
            parent.release();
            if (started.isOutOfTurn) {
                trials--;
                if (!runInTurn(results.size() - started.first)) {
                    return;
                }
                continue;
            }
            String unstarted = started.trial.unstarted.get(results.size() - started.first);
            boolean isNew =
                    unstarted != null && classes.size() < BranchLimits.MOST_CLASS_STARTS && classes.add(unstarted);
            if (started.followsStaleCalls() && vainNanos > 0) {
                return; // Its own are probably stale too, and so would the next trial's be.
            }
            trials -= started.hasRepaidWait() ? 1 : 0;
            if (trials >= BranchLimits.MOST_TRIALS + classes.size()
                    || results.size() == size
                    || !items.iterator.hasNext()) {
                return;
            }
            if (isNew) {
                runInOrder(Until.ONE_ITEM);
            } else {
                runAnswered(started.unended);
            }
        }
    }

    /**
     * Runs the items whose calls the trial has had answered, up to one that it left unended. That one begins the next
     * trial, where it is in its turn, so the later ones run for as long as it waits.
     */
    private void runAnswered(int unended) {
        mayHaveChanged = true;
        long waits = runner.waits();
        InOrder.map(runner, items.iterator, lambda, results, () -> results.size() < unended && runner.waits() == waits);
        if (runner.waits() != waits) {
            site.waits = true;
        }
    }

    /**
     * Runs the item whose call must wait for its turn. The rest may have needed only the same first answer, so they are
     * tried again, but less and less often while that gains nothing. Returns whether any are left.
     */
    private boolean runInTurn(int gained) {
        mayHaveChanged = true;
        stride = gained >= BranchLimits.WORTHWHILE_ITEMS ? 1 : Math.max(1, 2 * stride);
        for (int left = stride; left > 0 && items.iterator.hasNext(); left--) {
            results.add(runner.complete(lambda.apply(items.iterator.next())));
        }
        return items.iterator.hasNext();
    }

    private void runInOrder(Until until) {
        mayHaveChanged = true;
        OrderedRun run =
                new OrderedRun(runner, site, items, lambda, results, until, originAt(results.size()), this::startTrial);
        try {
            run.runAll();
            if (run.unmade != null) {
                endTrial();
                results.add(runner.complete(run.unmade));
            }
        } catch (Throwable thrown) {
            endTrial();
            if (run.hasOverrun() && !Outcomes.isCircumstance(thrown, true) && !sharesNothing()) {
                // Whoever catches the exception could see what the later lambdas changed.
                site.careful = true;
                throw runner.conflict("An item of a map threw after later items had run.");
            }
            throw thrown;
        }
    }

    private Batch.@Nullable Origin originAt(int first) {
        return isInTurn ? new Batch.Origin(id, first, results.size()) : null;
    }

    private boolean sharesNothing() {
        return Immutables.contains(lambda) && items.forecast.stream().allMatch(Immutables::contains);
    }

    /**
     * Tries the items from one on, if they can be tried. An ordered run that stops comes here at once, so the rest never
     * wait for its calls. If one of those throws, no harm is done, since tried items change nothing and their output is
     * held back.
     */
    private void startTrial(int first) {
        isUntriable = isUntriable || (mayHaveChanged && !(items.iterator.hasNext() && items.areUnchanged()));
        if (isUntriable || !branching.mayMark(parent)) {
            return;
        }
        Tried next = new Tried(first);
        if (next.trial.loan.holdsAny(Branching::hasHiddenState)) {
            next.trial.loan.close();
            parent.release();
            isUntriable = true;
        } else {
            tried = next;
            next.start();
        }
    }

    /** After an exception, items may take a moment to stop. Their marks stay on, and the parent waits only if it must. */
    private void endTrial() {
        if (tried != null) {
            parent.suspended = false;
            tried.trial.withdraw();
            parent.release();
            tried = null;
            id++; // What the calls of the later items have returned no longer counts.
        }
    }

    /** The items from one on, whose results count as far as the first that is stopped. */
    private final class Tried implements Batch {
        private final Trial trial;
        private final Drafts drafts = new Drafts(branching);
        private final int first;
        private final long began = System.nanoTime();
        private final long marking;
        private @Nullable Runnable rest;
        private boolean isOutOfTurn;

        /** How long the trial before it waited in vain, and what keeps the calls of that one. */
        private final long earlierVainNanos = vainNanos;

        private final @Nullable KeptCalls earlierCalls = vainNanos > 0 ? kept.getLast() : null;
        private long patience;
        private int unended = size;

        private long nanosToStop;

        Tried(int first) {
            this.first = first;
            trial = new Trial(
                    runner, parent, site, size - first, index -> lambda.apply(items.forecast.get(first + index)));
            // Every series costs each worker some memory, and functions may run any number of maps.
            trial.takesDrafts = !runner.canStartOver()
                    && !parent.isAhead()
                    && first == results.size()
                    && size - first >= Drafts.LEAST_ITEMS;
            branching.mark(trial, new Object[] {lambda, items.collection, items.forecast});
            marking = System.nanoTime() - began;
        }

        void start() {
            vainNanos = 0;
            parent.add(trial);
            parent.suspended = true;
            rest = runner.start(this);
        }

        /** Takes the results, once all the earlier items have theirs. */
        void finish() {
            int before = results.size();
            try {
                Objects.requireNonNull(rest).run();
            } catch (Throwable thrown) {
                if (!drafts.has(results.size())) {
                    drafts.adopt(results, false);
                    trial.takeOutput(results.size() - first).forEach(parent::output);
                    throw thrown;
                }
                isOutOfTurn = true; // Nobody may see a draft's exception, so the call is made again in its turn.
            }
            drafts.adopt(results, results.size() == size);
            long dear =
                    marking > BranchLimits.DEAR_MARKING_NANOS && 2 * marking > System.nanoTime() - began ? marking : 0;
            if (dear != site.dearMarkingNanos) {
                site.dearMarkingNanos = dear;
            }
            parent.suspended = false;
            trial.withdraw();
            for (int passed = before; passed < results.size(); passed++) {
                items.iterator.next();
            }
        }

        @Override
        public int size() {
            return size - first;
        }

        @Override
        public @Nullable Origin origin() {
            return originAt(first);
        }

        @Override
        public boolean isOrdered() {
            return false;
        }

        @Override
        public boolean isDeferring() {
            return style != Style.PLAIN;
        }

        @Override
        public @Nullable Object run(int index) {
            Object result = trial.run(index);
            if (index == 0 && earlierCalls != null) {
                // By then the other items have made again those that were not stale.
                earlierCalls.withdrawAfter(BranchLimits.patience(earlierVainNanos + System.nanoTime() - began));
            }
            return drafts.draft(first + index, result);
        }

        @Override
        public long patience(long nanos) {
            nanosToStop = nanos;
            // Behind stale calls, its time was mostly a wait for a slot.
            patience = BranchLimits.patience(followsStaleCalls() ? 0 : earlierVainNanos + nanos);
            return patience;
        }

        boolean followsStaleCalls() {
            return earlierCalls != null && earlierCalls.seemStale();
        }

        /** Whether its items have shown that the trial before it was only too impatient. */
        boolean hasRepaidWait() {
            return earlierVainNanos > 0 && nanosToStop >= earlierVainNanos && !followsStaleCalls();
        }

        @Override
        public KeptCalls giveUp(int index) {
            KeptCalls calls = new KeptCalls();
            kept.add(calls);
            trial.kept = calls;
            vainNanos = patience;
            unended = first + index;
            return calls;
        }

        @Override
        public Object outOfTurn() {
            isOutOfTurn = true;
            return STOPPED;
        }

        @Override
        public boolean accept(@Nullable Object result) {
            if (result == STOPPED) {
                return false;
            }
            trial.takeOutput(results.size() - first).forEach(parent::output);
            return results.add(result);
        }
    }
}
