package dev.knotwork.worker.core;

import dev.knotwork.values.Key;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What an attempt's long steps and waits come to, for its run's profile. Most attempts have neither, and so have none of these. */
public final class AttemptTiming {
    /** A shorter step or wait is not counted. */
    public static final long LEAST_NANOS = 200_000;

    public record Wait(long nanos, Callee callee, Key key) {}

    private final AtomicLong onSlots = new AtomicLong();
    private volatile @Nullable Wait longest;

    public void ran(long nanos) {
        onSlots.addAndGet(nanos);
    }

    /** Of two threads that end a wait at once, either may win. */
    public void waited(long nanos, Callee callee, Outcome outcome) {
        Wait before = longest;
        if (before == null || nanos > before.nanos) {
            longest = new Wait(nanos, callee, outcome.key());
        }
    }

    public long nanosOnSlots() {
        return onSlots.get();
    }

    public @Nullable Wait longestWait() {
        return longest;
    }
}
