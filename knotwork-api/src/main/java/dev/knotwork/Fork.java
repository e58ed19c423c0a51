package dev.knotwork;

import org.jspecify.annotations.Nullable;

/** A branch started by {@link Knotwork#fork}. */
public interface Fork<T extends @Nullable Object> {
    /** Waits for the branch, and returns its result or throws what it threw. */
    T join();
}
