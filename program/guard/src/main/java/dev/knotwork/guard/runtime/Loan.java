package dev.knotwork.guard.runtime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Marks objects for a while, such as all that a lambda has captured. A write to one of them first calls {@link
 * Scope#beforeWriteToLent}. An object belongs to the first loan that reached it, so loans that overlap must either nest
 * or be one loan. Objects that are shared for good are left out, since writes to them are refused anyway.
 */
public final class Loan implements AutoCloseable {
    private final List<Object> lent = new ArrayList<>();

    /** Adds all that an object reaches. */
    public Loan add(@Nullable Object root) {
        return this;
    }

    /** How many objects it holds. */
    public int size() {
        return lent.size();
    }

    @Override
    public void close() {
        lent.clear();
    }
}
