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
    private static final class Comparison {
        final int site;
        double difference;
        double direction;
        long waitsAtStart;
        long waitsAtLast;
        boolean hasRunOut;

        Comparison(int site, double difference, long waits) {
            this.site = site;
            this.difference = difference;
            waitsAtStart = waits;
        }

        void next(double now, long waits) {
            hasRunOut &= waits == waitsAtLast; // A loop that goes on with its calls has only warned.
            waitsAtLast = waits;
            double step = Math.signum(now - difference);
            if (step * direction < 0) {
                direction = 0;
                waitsAtStart = waits;
                hasRunOut = false;
            } else if (step != 0) {
                direction = step;
                hasRunOut |= waits != waitsAtStart && Math.signum(now) != Math.signum(difference);
            }
            difference = now;
        }
    }

    private final List<Comparison> comparisons = new ArrayList<>(1);

    /** The last time to come that the body has worked out, as a {@code nanoTime}. */
    private record Planned(long nanos, long waits) {}

    private @Nullable Planned planned;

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
        return planned != null
                && comparisons.isEmpty()
                && waits != planned.waits
                && System.nanoTime() - planned.nanos >= 0;
    }

    /**
     * The code compares a number that it has from the clock with another.
     *
     * @param waits how often the body has waited for calls
     */
    public void compared(int site, double difference, long waits) {
        for (int i = 0; i < comparisons.size(); i++) {
            if (comparisons.get(i).site == site) {
                comparisons.get(i).next(difference, waits);
                return;
            }
        }
        comparisons.add(new Comparison(site, difference, waits));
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
