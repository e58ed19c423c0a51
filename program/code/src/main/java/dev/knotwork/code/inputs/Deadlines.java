package dev.knotwork.code.inputs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Notices that one run of a body has passed a deadline of its own while it made calls, which take other times than in plain
 * Java. Such a comparison moves one way, changes its outcome, and stays so. One that paces a log of progress starts afresh.
 */
public final class Deadlines {
    private record Comparison(int site, double difference, double direction, long waitsAtStart, boolean hasRunOut) {
        Comparison next(double now, long waits) {
            double step = Math.signum(now - difference);
            if (step * direction < 0) {
                return new Comparison(site, now, 0, waits, false);
            }
            boolean flips = waits != waitsAtStart && Math.signum(now) != Math.signum(difference);
            return step == 0 ? this : new Comparison(site, now, step, waitsAtStart, hasRunOut || flips);
        }
    }

    /** The place of the latest comparison, and what was there before. */
    private int latest = -1;

    private @Nullable Comparison replaced;

    private final List<Comparison> comparisons = new ArrayList<>(1);

    /** The last time to come that the body has worked out, as a {@code nanoTime}. */
    private record Planned(long nanos, long waits) {}

    private @Nullable Planned planned;
    private boolean hasCompared;

    /** The code has added to a number that it has from a clock. A sum that lies ahead of either clock may be a deadline. */
    public void added(long sum, long waits) {
        long now = System.nanoTime();
        long millis = System.currentTimeMillis();
        long left = Math.abs(sum - now) < Math.abs(sum - millis) ? sum - now : MILLISECONDS.toNanos(sum - millis);
        if (left > 0 && left < Long.MAX_VALUE / 2) {
            planned = new Planned(now + left, waits);
        }
    }

    /** A body that tests no time itself has left its deadline to its calls, each of which may test it only once. */
    private boolean hasRunOutInCalls(long waits) {
        return planned != null && !hasCompared && waits != planned.waits && System.nanoTime() - planned.nanos >= 0;
    }

    /**
     * The code compares a number that it has from the clock with another.
     *
     * @param waits how often the body has waited for calls
     */
    public void compared(int site, double difference, long waits) {
        hasCompared = true;
        for (latest = 0; latest < comparisons.size(); latest++) {
            Comparison known = comparisons.get(latest);
            if (known.site == site) {
                replaced = comparisons.set(latest, known.next(difference, waits));
                return;
            }
        }
        replaced = null;
        comparisons.add(new Comparison(site, difference, 0, waits, false));
    }

    /** The latest comparison decides only on {@link Warnings}. */
    public void takeBack() {
        if (replaced != null) {
            comparisons.set(latest, replaced);
        } else if (latest >= 0) {
            comparisons.remove(latest);
        }
        latest = -1;
        replaced = null;
    }

    /** The body has ended. Returns a fault if its outcome may be a fallback. */
    public @Nullable PassingFault end(long waits) {
        return hasRunOutInCalls(waits) || comparisons.stream().anyMatch(each -> each.hasRunOut)
                ? new PassingFault(
                        "the end of its time budget while it made calls",
                        "A call takes another time on a cluster, so limit the number of steps instead.")
                : null;
    }
}
