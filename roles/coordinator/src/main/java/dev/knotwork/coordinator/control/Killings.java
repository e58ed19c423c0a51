package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.NodeMessage.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Whether workers are being killed from outside, rather than crashing. A hub sees the same in both cases. But a worker that
 * has crashed is back within seconds, and says so. See journal/blame-on-evidence.md.
 */
final class Killings {
    /** By then a worker that crashed has returned. */
    private static final long RETURN_NANOS = 8_000_000_000L;

    /** For so long a crash or a kill says something about the next loss. */
    private static final long RECENT_NANOS = 300_000_000_000L;

    /** When each worker was last there, by its incarnation. */
    private final Map<Long, Long> seenAt = new HashMap<>();

    private long killsUntil = Long.MIN_VALUE;
    private long crashesUntil = Long.MIN_VALUE;

    /** This worker has been told to stop. */
    void draining(long incarnation) {
        seenAt.remove(incarnation);
    }

    /** Takes the workers that are there now. Returns whether one has lately gone for good, and none has crashed. */
    boolean update(List<Report> workers, long now) {
        for (Report worker : workers) {
            if (worker.slots() > 0
                    && seenAt.put(worker.incarnation(), now) == null
                    && worker.vitals().restarted()) {
                crashesUntil = now + RECENT_NANOS;
            }
        }
        if (seenAt.values().removeIf(time -> now - time > RETURN_NANOS)) {
            killsUntil = now + RECENT_NANOS;
        }
        return now < killsUntil && now >= crashesUntil;
    }
}
