package dev.knotwork.worker.core;

import java.util.ArrayDeque;

/**
 * A run's open requests whose threads could find more work, by looking ahead for their next calls. That costs tens of
 * microseconds, so they are woken for it only when slots would otherwise be idle.
 */
final class IdleTimeWork {
    private static final int LEAST_SWEEP = 64;

    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private int sweepAt = LEAST_SWEEP;

    void add(Request request) {
        if (request.call == null || !request.mayFindWork()) {
            return;
        }
        waiting.add(request);
        if (waiting.size() >= sweepAt) {
            waiting.removeIf(each -> each.call == null);
            sweepAt = Math.max(LEAST_SWEEP, 2 * waiting.size());
        }
    }

    /** Wakes the oldest, which have the most work beneath them. */
    void wake(int count) {
        for (Request request; count > 0 && (request = waiting.poll()) != null; ) {
            if (request.call != null) {
                request.wakeToFindWork();
                count--;
            }
        }
    }
}
