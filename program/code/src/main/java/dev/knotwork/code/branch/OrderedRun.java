package dev.knotwork.code.branch;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The remaining items of a map, run one after another on the parent's thread. It needs no marks, so this is the cheap
 * way. It stops early if its lambda turns out to wait or to be slow, and the rest can then be tried side by side.
 */
final class OrderedRun implements Batch {
    /** What makes it stop early. */
    enum Until {
        WAITING_OR_SLOW,
        WAITING,

        /** It has taken as long as marking would have. */
        MARKING_PAYS,
        END
    }

    private static final long SLOW_FOR_NANOS = 250_000_000;
    private static final long SLOW_ONE_IN = 3;

    private final @Nullable Object[] items;
    private final int first;
    private final Function<@Nullable Object, ?> lambda;
    private final List<@Nullable Object> results;
    private final boolean deferring;
    private final Until until;
    private final Site site;
    private final IntConsumer startRest;
    private final long began;
    private int started;
    private int slowItems;
    private long firstSlowAt;
    private boolean isSlow;
    private int waits;

    /** @param startRest is given the index of the first item that it leaves out, before its calls are waited for */
    OrderedRun(
            Site site,
            @Nullable Object[] items,
            Function<@Nullable Object, ?> lambda,
            List<@Nullable Object> results,
            boolean deferring,
            Until until,
            IntConsumer startRest) {
        this.site = site;
        this.items = items;
        this.lambda = lambda;
        this.results = results;
        this.deferring = deferring;
        this.until = until;
        this.startRest = startRest;
        first = results.size();
        began = until == Until.MARKING_PAYS ? System.nanoTime() : 0;
    }

    /** After an exception: whether lambdas have run that a loop would not have reached. */
    boolean hasOverrun() {
        return first + started > results.size() + 1;
    }

    int waits() {
        return waits;
    }

    @Override
    public int size() {
        return items.length - first;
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
        return lambda.apply(items[first + index]);
    }

    @Override
    public boolean accept(@Nullable Object result) {
        return results.add(result);
    }

    /**
     * Stopping costs the marking. So a few slow items are forgiven, and a slow start: a collection or a busy core makes
     * any item slow, and a cold JVM makes the first hundreds so.
     */
    @Override
    public boolean hasStopped() {
        return switch (until) {
            case WAITING_OR_SLOW -> waits > 0 || isSlow;
            case WAITING -> waits > 0;
            case MARKING_PAYS -> System.nanoTime() - began > site.dearMarkingNanos;
            case END -> false;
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

    @Override
    public void slow() {
        long now = System.nanoTime();
        firstSlowAt = slowItems++ == 0 ? now : firstSlowAt;
        isSlow = slowItems * SLOW_ONE_IN > started && now - firstSlowAt > SLOW_FOR_NANOS;
    }
}
