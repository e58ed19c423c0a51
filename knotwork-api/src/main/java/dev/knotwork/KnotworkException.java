package dev.knotwork;

import org.jspecify.annotations.Nullable;

/** An error of the system's own. It is never saved as a result, and a function that catches one fails anyway. */
public class KnotworkException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public KnotworkException(String message) {
        super(message);
    }

    public KnotworkException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
