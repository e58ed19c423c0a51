package dev.knotwork.store.base;

import java.io.IOException;

/** Stored bytes are damaged or missing. This copy of the store cannot be trusted: replace it with a peer's. */
public final class CorruptStoreException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptStoreException(String message) {
        super(message);
    }
}
