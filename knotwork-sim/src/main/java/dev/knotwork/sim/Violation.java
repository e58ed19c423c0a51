package dev.knotwork.sim;

import java.util.function.Supplier;

/** A promise was broken. */
final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    Violation(String message) {
        super(message, null);
    }

    static void unless(boolean kept, Supplier<String> broken) {
        if (!kept) {
            throw new Violation(broken.get());
        }
    }
}
