package dev.knotwork.store.base;

import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A sync failed, so bytes that were written may be lost although they can still be read. Linux reports such a loss only
 * once, so opening the store again proves nothing. Treat this copy as lost, and replace it with a peer's.
 */
public final class FailedSyncException extends DamagedDataException {
    private static final long serialVersionUID = 1;

    public FailedSyncException(Path file, IOException cause) {
        super("Cannot sync " + file + ": " + cause.getMessage());
        initCause(cause);
    }
}
