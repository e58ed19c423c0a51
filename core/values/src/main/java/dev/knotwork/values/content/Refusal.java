package dev.knotwork.values.content;

import dev.knotwork.KnotworkException;

/** A value cannot be carried. Whoever catches this adds which function and parameter it belongs to. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean placed;

    public Refusal(String reason) {
        this(reason, false);
    }

    private Refusal(String reason, boolean placed) {
        super(reason, null, false, false);
        this.placed = placed;
    }

    /** The same refusal, naming the field that holds the value, unless it names a nearer one already. */
    public Refusal in(String field) {
        return placed ? this : new Refusal("in the field " + field + ", " + getMessage(), true);
    }

    /** The error for users, whatever went wrong while a value was walked. */
    public static KnotworkException explain(String what, RuntimeException problem) {
        return switch (problem) {
            case KnotworkException own -> own;
            case Refusal refusal -> new KnotworkException(what + ": " + refusal.getMessage());
            default -> new KnotworkException(what + ": " + problem, problem);
        };
    }
}
