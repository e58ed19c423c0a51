package dev.knotwork.values.content;

import dev.knotwork.KnotworkException;

/** A value cannot be carried. Whoever catches this adds which function and parameter it belongs to. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Refusal(String reason) {
        super(reason, null, false, false);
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
