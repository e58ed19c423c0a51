package dev.knotwork.store.base;

import dev.knotwork.values.DamagedDataException;

/** Stored bytes are damaged or missing. This copy of the store cannot be trusted: replace it with a peer's. */
public final class CorruptStoreException extends DamagedDataException {
    private static final long serialVersionUID = 1;

    public CorruptStoreException(String message) {
        super(message);
    }
}
