package dev.knotwork.worker.core;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.call.Endless;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Ends the waits that may never end by themselves: those in a cycle, and those of a thread that runs alone. */
final class EndlessWaits {
    private final Calls calls;
    private final ArrayDeque<Request> alone = new ArrayDeque<>();

    EndlessWaits(Calls calls) {
        this.calls = calls;
    }

    void breakCycle(WorkMessage.Break order) {
        Call parent = calls.find(order.parent());
        if (parent == null || parent.frame == null) {
            return;
        }
        List<Request> closing = new ArrayList<>();
        for (Request request = parent.frame.requests(); request != null; request = request.nextOfFrame) {
            if (request.key.equals(order.child()) && request.callee.bundle().low() == order.bundle()) {
                closing.add(request);
            }
        }
        if (order.message().isEmpty()) {
            closing.stream().findFirst().ifPresent(calls::takeOverFromOtherBundle);
            return;
        }
        for (Request request : closing) {
            if (request.call != null) {
                Endless.Cut cut = new Endless.Cut(parent.callee.name(), request.callee.name(), request.arguments);
                calls.refuse(request, new Outcome(order.child(), Endless.cycle(order.message(), cut)));
            }
        }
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
