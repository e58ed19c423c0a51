package dev.knotwork.replication.link;

import dev.knotwork.KnotworkException;

/** Most coordinators have other groups than this one, which therefore cannot take part. */
public final class OutvotedException extends KnotworkException {
    private static final long serialVersionUID = 1;

    OutvotedException(String message) {
        super(message);
    }
}
