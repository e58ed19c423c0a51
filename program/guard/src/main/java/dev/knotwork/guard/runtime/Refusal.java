package dev.knotwork.guard.runtime;

/** Stops code that has broken a rule for functions. It sticks to its {@link Scope}, so catching it gains nothing. */
public final class Refusal extends Error {
    private static final long serialVersionUID = 1;

    boolean isLibrarys;

    public Refusal(String message) {
        super(message);
    }

    /** Whether it is for a write to a library's field, behind which a {@link Survey} may find more. */
    public boolean isLibrarys() {
        return isLibrarys;
    }
}
