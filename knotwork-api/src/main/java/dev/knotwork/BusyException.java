package dev.knotwork;

/** A top-level call was refused and not accepted. Try it again later. */
public final class BusyException extends KnotworkException {
    private static final long serialVersionUID = 1;

    public BusyException(String message) {
        super(message);
    }
}
