package dev.knotwork.sim.net;

import java.util.function.Supplier;

/** A promise was broken. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    public Violation(String message) {
        super(message, null);
    }

    public static void unless(boolean kept, Supplier<String> broken) {
        if (!kept) {
            throw new Violation(broken.get());
        }
    }
}
