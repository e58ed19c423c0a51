package dev.knotwork.values;

import java.io.IOException;

/**
 * Stored bytes are proven wrong or missing. Only this lets a copy be replaced with a peer's. Any other IOException, such
 * as a full disk, a limit on open files or another release's format, says nothing against the data.
 */
public class DamagedDataException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedDataException(String message) {
        super(message);
    }
}
