package dev.knotwork.worker.core;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.call.Outcomes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds the waits that may never end by themselves: those in a cycle, and those of a thread that holds a lock. */
final class Stalls {
    private static final long STALLED_NANOS = 1_000_000_000;
    private static final long REPEAT_NANOS = 4_000_000_000L;
    private static final int EDGES_IN_A_MESSAGE = 1000;
    private static final int EDGES_WHILE_MOVING = 2000;

    /** Looking at a call takes up to a microsecond. The looks are this far apart for each call in flight. */
    private static final long LOOK_NANOS = 4_000;

    private static final long RELAXED_LOOK_NANOS = 40_000;

    /** How long a lock holder waits for a call on this worker that waits for no other, and so may need the lock. */
    private static final long LOCK_NANOS = 50_000_000;

    /** How long it waits for any other call, which is long enough for a cycle to be found first. */
    private static final long LONG_LOCK_NANOS = 5_000_000_000L;

    private record LockHolder(Request request, long since) {}

    private final Calls calls;
    private final Outbox outbox;
    private final ArrayDeque<LockHolder> lockHolders = new ArrayDeque<>();
    private long rescuingUntil;
    private long lookedAt;

    Stalls(Calls calls, Outbox outbox) {
        this.calls = calls;
        this.outbox = outbox;
    }

    /**
     * Tells the control leader of waits that have stalled, since only it can see a cycle that spans workers. In a large
     * recursion nearly every wait is long and sound, so while a run's calls are ending, few of its waits are told.
     */
    void report(Stream<Run> runs) {
        boolean allMoving = runs.allMatch(run -> run.isEmpty() || isMoving(run));
        if (outbox.now < lookedAt + calls.size() * (allMoving ? RELAXED_LOOK_NANOS : LOOK_NANOS)) {
            return;
        }
        lookedAt = outbox.now;
        int ofMoving = 0;
        List<WorkMessage.Edge> edges = new ArrayList<>();
        for (Call child : calls.all()) {
            if (allMoving && ofMoving > EDGES_WHILE_MOVING) {
                break;
            }
            for (Request request = child.waiters; request != null; request = request.nextOfCall) {
                Attempt frame = request.frame;
                Call parent = frame.call;
                if (parent == null
                        || !request.isDue()
                        || outbox.now < frame.activeAt + STALLED_NANOS
                        || outbox.now < request.reportAt) {
                    continue;
                }
                if (isMoving(frame.run) && ++ofMoving > EDGES_WHILE_MOVING) {
                    continue;
                }
                request.reportAt = outbox.now + REPEAT_NANOS;
                edges.add(new WorkMessage.Edge(
                        frame.run.id, parent.key(), parent.callee.label(), child.key(), child.callee.label()));
            }
        }
        for (int from = 0; from < edges.size(); from += EDGES_IN_A_MESSAGE) {
            int to = Math.min(edges.size(), from + EDGES_IN_A_MESSAGE);
            outbox.send(new WorkMessage.Stalled(edges.subList(from, to)), Scheduler.LEISURE_NANOS);
        }
    }

    private boolean isMoving(Run run) {
        return outbox.now < run.callEndedAt + STALLED_NANOS;
    }

    void breakCycle(WorkMessage.Break order) {
        Call parent = calls.find(order.parent());
        if (parent == null || parent.frame == null) {
            return;
        }
        List<Request> closing = new ArrayList<>();
        for (Request request = parent.frame.requests; request != null; request = request.nextOfFrame) {
            if (request.key.equals(order.child())) {
                closing.add(request);
            }
        }
        Outcome cycle = new Outcome(order.child(), Outcomes.Failure.CYCLE.outcome(order.message()));
        closing.stream().filter(request -> request.call != null).forEach(request -> calls.refuse(request, cycle));
    }

    void watchLockHolder(Request request) {
        lockHolders.add(new LockHolder(request, outbox.now));
    }

    /** While threads here are blocked, a lock holder that has waited too long runs its callee itself. */
    void rescueLockHolders(boolean anyBlocked) {
        for (int i = lockHolders.size(); i > 0; i--) {
            LockHolder holder = lockHolders.remove();
            Request request = holder.request();
            Call call = request.call;
            if (call == null || call.state == Call.State.COMMITTING || request.nested != null) {
                continue;
            }
            boolean nearby = call.frame != null && call.frame.requests == null && call.crashes != CrashCount.OVER_LIMIT;
            // Where workers have just had to free each other's locks once, they will have to again.
            boolean again = call.frame == null && outbox.now < rescuingUntil;
            if (anyBlocked && outbox.now >= holder.since() + (nearby || again ? LOCK_NANOS : LONG_LOCK_NANOS)) {
                rescuingUntil = nearby ? rescuingUntil : outbox.now + LONG_LOCK_NANOS;
                calls.takeOver(call, request);
            } else {
                lockHolders.add(holder);
            }
        }
    }
}
