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

    void add(Request request, long now) {
        if (request.call == null || !request.mayFindWork()) {
            return;
        }
        request.askedAt = now;
        waiting.add(request);
        if (waiting.size() >= sweepAt) {
            waiting.removeIf(each -> each.call == null);
            sweepAt = Math.max(LEAST_SWEEP, 2 * waiting.size());
        }
    }

    /** Wakes the oldest, which have the most work beneath them, if they have waited since a time. */
    void wake(int count, long since) {
        for (Request request; count > 0 && (request = waiting.peek()) != null; waiting.remove()) {
            if (request.call != null) {
                if (request.askedAt > since) {
                    return;
                }
                request.wakeToFindWork();
                count--;
            }
        }
    }
}
