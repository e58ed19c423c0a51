package dev.knotwork.worker.core;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.call.Outcomes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds the waits that may never end by themselves: those in a cycle, and those of a thread that runs alone. */
final class Stalls {
    private static final long STALLED_NANOS = 1_000_000_000;
    private static final long REPEAT_NANOS = 4_000_000_000L;
    private static final int EDGES_IN_A_MESSAGE = 1000;
    private static final int EDGES_WHILE_MOVING = 2000;

    /** Looking at a call takes up to a microsecond. The looks are this far apart for each call in flight. */
    private static final long LOOK_NANOS = 4_000;

    private static final long RELAXED_LOOK_NANOS = 40_000;

    private final Calls calls;
    private final Outbox outbox;
    private final ArrayDeque<Request> alone = new ArrayDeque<>();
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
                        frame.run.id,
                        request.callee.bundle().low(),
                        parent.key(),
                        parent.callee.label(),
                        child.key(),
                        child.callee.label()));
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
            if (request.key.equals(order.child()) && request.callee.bundle().low() == order.bundle()) {
                closing.add(request);
            }
        }
        if (order.message().isEmpty()) {
            closing.stream().findFirst().ifPresent(calls::takeOverFromOtherBundle);
            return;
        }
        Outcome cycle = new Outcome(order.child(), Outcomes.Failure.CYCLE.outcome(order.message()));
        closing.stream().filter(request -> request.call != null).forEach(request -> calls.refuse(request, cycle));
    }

    void watchAlone(Request request) {
        alone.add(request);
    }

    /** A thread that runs alone takes its callee from whoever else has it, since they may be waiting for their turn. */
    void takeOverForAlone() {
        for (int i = alone.size(); i > 0; i--) {
            Request request = alone.remove();
            Call call = request.call;
            if (call == null) {
                continue;
            }
            Attempt rival = call.frame;
            boolean isOthers = switch (call.state) {
                case WAITING, LENT -> true;
                case HELD -> rival != null && !request.frame.isInside(rival);
                case ASKED, COMMITTING, GONE -> false;
            };
            // Its thread may be in an attempt that was taken from it, and has yet to come out.
            boolean isFree = request.nested == null || request.nested.ended;
            if (isOthers && isFree && (call.crashes != CrashCount.OVER_LIMIT || request.isIsolated())) {
                calls.takeOver(call, request);
            }
            alone.add(request);
        }
    }
}
