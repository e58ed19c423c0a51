package dev.knotwork.code.branch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The remaining items of a map, run one after another on the parent's thread. It needs no marks, so this is the cheap
 * way. It stops early if its lambda turns out to wait or to be slow, and the rest can then be tried side by side.
 *
 * <p>Only in a function does it go on while an item's last call is under way. The later items are then ahead of their
 * turn: their output is held back, and before an effect the body starts over, since nothing could undo that.
 */
final class OrderedRun implements Batch {
    /** What makes it stop early. */
    enum Until {
        WAITING_OR_SLOW,

        /** The next trial need not wait for a call that this item ends with. */
        ONE_ITEM,

        /** It has taken as long as marking would have. */
        MARKING_PAYS
    }

    private static final long SLOW_FOR_NANOS = 250_000_000;
    private static final long SLOW_ONE_IN = 3;

    private record Print(int index, Runnable print) {}

    private final Runner runner;
    private final Sequence parent;
    private final @Nullable OrderedRun outer;
    private final Deque<Print> held = new ArrayDeque<>(0);
    private final Items items;
    private final int first;
    private final Function<@Nullable Object, ?> lambda;
    private final List<@Nullable Object> results;
    private final boolean deferring;
    private final Until until;
    private final LambdaSite site;
    private final IntConsumer startRest;
    private final @Nullable Origin origin;
    private final long began;
    private int started;
    private int slowItems;
    private long firstSlowAt;
    private boolean isSlow;
    private int waits;
    private boolean hasEffects;
    private boolean isRunning;
    private @Nullable Object lastResult;

    /** The call that its only item ended with, if that is to be made again in its turn. */
    @Nullable
    Object unmade;

    /** @param startRest is given the index of the first item that it leaves out, before its calls are waited for */
    OrderedRun(
            Runner runner,
            LambdaSite site,
            Items items,
            Function<@Nullable Object, ?> lambda,
            List<@Nullable Object> results,
            Until until,
            @Nullable Origin origin,
            IntConsumer startRest) {
        this.origin = origin;
        this.site = site;
        this.items = items;
        this.lambda = lambda;
        this.results = results;
        this.runner = runner;
        parent = Sequence.of(runner);
        outer = parent.ordered;
        deferring = until == Until.WAITING_OR_SLOW
                || until == Until.ONE_ITEM
                || (until == Until.MARKING_PAYS && runner.canStartOver() && !site.careful);
        this.until = until;
        this.startRest = startRest;
        first = results.size();
        began = until == Until.MARKING_PAYS ? System.nanoTime() : 0;
    }

    /** After an exception: whether lambdas have run that a loop would not have reached. */
    boolean hasOverrun() {
        return deferring && first + started > results.size() + 1;
    }

    void runAll() {
        parent.ordered = this;
        try {
            runner.map(this);
        } finally {
            parent.ordered = outer;
        }
    }

    /** Whether the item that is running, or one around it, may yet turn out never to be reached. */
    boolean isAhead() {
        return isItemAhead() || (outer != null && outer.isAhead());
    }

    private boolean isItemAhead() {
        return deferring && isRunning && first + started > results.size() + 1;
    }

    /** Returns false if the output need not wait. */
    boolean holds(Runnable print) {
        return isItemAhead() ? held.add(new Print(started - 1, print)) : outer != null && outer.holds(print);
    }

    /** Notes that the item that is running is about to have an effect, which later ones are then likely to have too. */
    void beforeEffect() {
        if (deferring && isRunning) {
            hasEffects = true;
            site.careful = true;
        }
        if (outer != null) {
            outer.beforeEffect();
        }
    }

    @Override
    public int size() {
        return items.forecast.size() - first;
    }

    @Override
    public @Nullable Origin origin() {
        return origin;
    }

    @Override
    public boolean isOrdered() {
        return true;
    }

    @Override
    public boolean isDeferring() {
        return deferring;
    }

    @Override
    public @Nullable Object run(int index) {
        started = index + 1;
        isRunning = true;
        try {
            Object result = lambda.apply(items.iterator.next());
            lastResult = result;
            return deferring && !runner.takesFirstAnswer(result) ? result : runner.complete(result);
        } finally {
            isRunning = false;
        }
    }

    /** Later lambdas may have changed the call's arguments, so only a body that starts over can make it again. */
    @Override
    public Object outOfTurn() {
        if (started > 1) {
            site.careful = true;
            throw runner.conflict("An item's call must wait for its turn, and later items have run.");
        }
        unmade = lastResult;
        return STOPPED;
    }

    @Override
    public boolean accept(@Nullable Object result) {
        if (unmade != null) {
            return false;
        }
        results.add(result);
        while (!held.isEmpty() && first + held.getFirst().index <= results.size()) {
            parent.output(outer, held.removeFirst().print);
        }
        return true;
    }

    /**
     * Stopping costs the marking. So a few slow items are forgiven, and a slow start: a collection or a busy core makes
     * any item slow, and a cold JVM makes the first hundreds so.
     */
    @Override
    public boolean hasStopped() {
        return hasEffects
                || !items.iterator.hasNext()
                || switch (until) {
                    case WAITING_OR_SLOW -> waits > 0 || isSlow;
                    case ONE_ITEM -> true;
                    case MARKING_PAYS -> System.nanoTime() - began > site.dearMarkingNanos;
                };
    }

    @Override
    public void stopped() {
        startRest.accept(first + started);
    }

    @Override
    public void waiting() {
        waits++;
        site.waits = true;
    }

    /** That may cost the body its copy of the program, so it must not recur. */
    @Override
    public void cutShort() {
        site.careful = true;
    }

    @Override
    public void slow() {
        long now = System.nanoTime();
        firstSlowAt = slowItems++ == 0 ? now : firstSlowAt;
        isSlow = slowItems * SLOW_ONE_IN > started && now - firstSlowAt > SLOW_FOR_NANOS;
    }
}
