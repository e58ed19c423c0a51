package dev.knotwork.guard.runtime;

/** Stops code that has broken a rule for functions. It sticks to its {@link Scope}, so catching it gains nothing. */
public final class Refusal extends Error {
    private static final long serialVersionUID = 1;

    public Refusal(String message) {
        super(message);
    }
}
