package dev.knotwork.store.index;

import java.util.Arrays;

/** The log positions that a hash leads to: nearly always none or one. A position is a byte's offset in the log. */
final class Positions {
    static final long[] NONE = {};

    private Positions() {}

    static long[] plus(long[] positions, long position) {
        long[] more = Arrays.copyOf(positions, positions.length + 1);
        more[positions.length] = position;
        return more;
    }
}
