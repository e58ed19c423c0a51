package dev.knotwork.code.branch;

import dev.knotwork.code.branch.OrderedRun.Until;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Traces;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One {@code map}. It goes back and forth between running its items in order and trying them, until all have results. */
final class MapRun {
    private final Branching branching;
    private final Runner runner;
    private final @Nullable Object[] items;
    private final Function<@Nullable Object, ?> lambda;
    private final Style style;
    private final Site site;
    private final List<@Nullable Object> results;

    /** Why the last trial did not give all the results. */
    private @Nullable String reason;

    /** The trial that has been started, and whose results are not in yet. */
    private @Nullable Tried tried;

    /** Marks that only tell whether an ordered run has changed anything that was there before it. */
    private static final class Watch extends Marks {
        boolean changed;
        boolean ended;

        @Override
        boolean areIdle() {
            return changed || ended;
        }

        @Override
        void beforeChange() {
            changed |= !ended;
        }
    }

    MapRun(Branching branching, @Nullable Object[] items, Function<@Nullable Object, ?> lambda, Style style) {
        this.branching = branching;
        this.runner = branching.runner;
        this.items = items;
        this.lambda = lambda;
        this.style = style;
        site = Site.of(lambda);
        results = new ArrayList<>(items.length);
    }

    List<@Nullable Object> run() {
        if (site.conflicted) {
            return branching.mapHere(Arrays.asList(items), lambda);
        }
        try {
            return runAll();
        } catch (Throwable thrown) {
            Traces.leavingMap(thrown, results.size());
            throw thrown;
        } finally {
            endTrial();
        }
    }

    private List<@Nullable Object> runAll() {
        if (style == Style.ONLY_CALL && !site.waits) {
            runInOrder(Until.WAITING_OR_SLOW);
        } else if (site.dearMarkingNanos > 0) {
            runInOrder(Until.MARKING_PAYS);
        }
        for (int trials = 1; results.size() < items.length; trials++) {
            (tried != null ? tried : startTrial(results.size())).finish();
            endTrial();
            if (results.size() < items.length) {
                runInOrder(trials < Limits.MOST_TRIALS ? Until.WAITING : Until.END);
            }
        }
        return results;
    }

    private void runInOrder(Until until) {
        OrderedRun run = new OrderedRun(site, items, lambda, results, style != Style.PLAIN, until, this::startTrial);
        Watch watch = style != Style.PLAIN && (site.watched || !runner.canStartOver()) ? watch() : null;
        long began = until == Until.END ? System.nanoTime() : 0;
        try {
            runner.map(run);
        } catch (Throwable thrown) {
            endTrial();
            if (run.hasOverrun() && !Outcomes.isCircumstance(thrown)) {
                checkOverrun(watch, thrown);
            }
            throw thrown;
        } finally {
            if (watch != null) {
                watch.ended = true;
                Sequence.of(runner).release();
            }
        }
        if (until == Until.END && run.waits() > 1 && System.nanoTime() - began > Limits.NOTICE_AFTER.toNanos()) {
            name();
        }
    }

    /** Returns null if there is too much to mark. A function that asks for it has no other way to find out. */
    private @Nullable Watch watch() {
        if (site.tooLargeToWatch) {
            return null;
        }
        long most = runner.canStartOver()
                ? Integer.MAX_VALUE
                : Limits.WATCHED_OBJECTS + (long) Limits.WATCHED_OBJECTS_PER_ITEM * items.length;
        Watch watch = new Watch();
        if (!branching.mark(watch, new Object[] {lambda, items}, Math.clamp(most, 0, Integer.MAX_VALUE))) {
            site.tooLargeToWatch = true;
            watch.loan.close();
            return null;
        }
        Sequence.of(runner).add(watch);
        return watch;
    }

    /**
     * An item's call has thrown, and later lambdas have already run. That is harmless unless they changed something,
     * which whoever catches the exception could see. A function finds out by starting over with marks.
     */
    private void checkOverrun(@Nullable Watch watch, Throwable thrown) {
        if (watch != null ? !watch.changed : runner.canStartOver() && sharesNothing()) {
            return;
        }
        String message = "An item of the map at " + Site.place() + " threw " + thrown + " after later items "
                + (watch != null ? "had" : "may have") + " changed what they share, which a loop would not have done."
                + (watch != null ? " Make the changes before or after the map." : " Catch it inside the function.");
        RuntimeException conflict;
        if (watch == null && runner.canStartOver()) {
            site.watched = true;
            conflict = runner.conflict(message);
        } else {
            conflict = Sequence.of(runner).conflict(site, message);
        }
        conflict.addSuppressed(thrown);
        throw conflict;
    }

    private boolean sharesNothing() {
        return Immutables.contains(lambda) && Arrays.stream(items).allMatch(Immutables::contains);
    }

    /**
     * Tries the items from one on. An ordered run that stops comes here at once, so the rest never wait for its calls.
     * If one of those throws, no harm is done, since tried items change nothing and their output is held back.
     */
    private Tried startTrial(int first) {
        Tried started = new Tried(first);
        tried = started;
        started.start();
        return started;
    }

    /** After an exception, items may still be running. Their marks stay on, and the parent waits only if it must. */
    private void endTrial() {
        if (tried != null) {
            tried.parent.suspended = false;
            tried.trial.close();
            tried.parent.release();
            tried = null;
        }
    }

    private void name() {
        if (!site.named) {
            site.named = true;
            runner.notice("The map at " + Site.place() + " made its calls one at a time, because " + reason
                    + " before a call. Make the calls first, or make the change after the map.");
        }
    }

    /** The items from one on, whose results count as far as the first that is stopped. */
    private final class Tried implements Batch {
        private final Trial trial;
        private final Sequence parent;
        private final int first;
        private final long began = System.nanoTime();
        private final long marking;
        private @Nullable Runnable rest;

        Tried(int first) {
            this.first = first;
            parent = Sequence.of(runner);
            trial = new Trial(runner, parent, site, items.length - first, index -> lambda.apply(items[first + index]));
            branching.mark(trial, new Object[] {lambda, items}, Integer.MAX_VALUE);
            marking = System.nanoTime() - began;
            parent.add(trial);
        }

        void start() {
            parent.suspended = true;
            rest = runner.start(this);
        }

        /** Takes the results, once all the earlier items have theirs. */
        void finish() {
            try {
                Objects.requireNonNull(rest).run();
            } catch (Throwable thrown) {
                trial.takeOutput(results.size() - first).forEach(parent::output);
                throw thrown;
            }
            reason = trial.reason();
            long dear = marking > Limits.DEAR_MARKING_NANOS && 2 * marking > System.nanoTime() - began ? marking : 0;
            if (dear != site.dearMarkingNanos) {
                site.dearMarkingNanos = dear;
            }
        }

        @Override
        public int size() {
            return items.length - first;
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
            return trial.run(index);
        }

        @Override
        public boolean accept(@Nullable Object result) {
            if (result == Trial.STOPPED) {
                return false;
            }
            trial.takeOutput(results.size() - first).forEach(parent::output);
            return results.add(result);
        }
    }
}
