package dev.knotwork.protocol;

import dev.knotwork.KnotworkException;

/** Bytes that are not a message, or not one that this version can read. */
public final class WireException extends KnotworkException {
    private static final long serialVersionUID = 1;

    public WireException(String message) {
        super(message);
    }
}
