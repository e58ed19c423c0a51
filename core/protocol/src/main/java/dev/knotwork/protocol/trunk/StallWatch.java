package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.FailureTimes;
import java.util.function.LongSupplier;

/** Tells one thread how long another has taken no turn. It counts its own looks, so a pause of both counts for nothing. */
final class StallWatch {
    private final LongSupplier turns;
    private long seen;
    private long nanos;

    StallWatch(LongSupplier turns) {
        this.turns = turns;
    }

    /** Call it once in {@link FailureTimes#CHECK_NANOS}. */
    void look() {
        long now = turns.getAsLong();
        nanos = now == seen ? nanos + FailureTimes.CHECK_NANOS : 0;
        seen = now;
    }

    /** It is 0 until the other thread would have missed a heartbeat. */
    long nanos() {
        return nanos < FailureTimes.HEARTBEAT_NANOS ? 0 : nanos;
    }
}
