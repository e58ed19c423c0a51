package dev.knotwork.worker.core;

import java.util.ArrayDeque;

/**
 * A run's open requests whose threads could find more work, by looking ahead for their next calls. That costs tens of
 * microseconds, so they are woken for it only when slots would otherwise be idle.
 */
final class IdleTimeWork {
    private static final int LEAST_SWEEP = 64;
    private static final long AGAIN_NANOS = 20_000_000;

    private final ArrayDeque<Request> waiting = new ArrayDeque<>();

    /** Those that have been woken, in that order. Their passes may have left more to find. */
    private final ArrayDeque<Request> woken = new ArrayDeque<>();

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

    /** The run has nothing left here. An answered request would keep its outcome, and so any content that this names. */
    void clear() {
        waiting.clear();
        woken.clear();
    }

    /** Takes in again those that were woken a while ago, and could find still more. */
    void review(long now) {
        while (!woken.isEmpty() && now >= woken.element().askedAt + AGAIN_NANOS) {
            add(woken.remove(), now);
        }
    }

    /** Wakes the oldest, which have the most work beneath them, if they have waited since a time. */
    void wake(int count, long since, long now) {
        for (Request request; count > 0 && (request = waiting.peek()) != null; waiting.remove()) {
            if (request.call != null) {
                if (request.askedAt > since) {
                    return;
                }
                request.wakeToFindWork();
                request.askedAt = now;
                woken.add(request);
                count--;
            }
        }
    }
}
