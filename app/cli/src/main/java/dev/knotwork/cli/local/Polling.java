package dev.knotwork.cli.local;

import dev.knotwork.KnotworkException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waiting for other processes, which send no word. */
final class Polling {
    private static final Duration PAUSE = Duration.ofMillis(50);

    private Polling() {}

    /** Returns whether the condition came true in time. */
    static boolean until(Duration limit, BooleanSupplier condition) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - start > limit.toNanos()) {
                return false;
            }
            try {
                Thread.sleep(PAUSE);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new KnotworkException("Interrupted while waiting for the cluster's nodes.", e);
            }
        }
        return true;
    }
}
