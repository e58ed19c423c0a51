package dev.knotwork.worker.core;

import dev.knotwork.code.branch.KeptCalls;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;

/** Stops the calls of one run that were started ahead of a turn that never came, here and wherever they were lent. */
final class UnwantedWork {
    private static final int MOST_REMEMBERED = 65_536;

    private final WorkerRun run;
    private final Calls calls;
    private final Outbox outbox;
    private List<Key> recalled = new ArrayList<>();

    /** The tickets and keys that others have taken back, whose tasks may be queued here or on their way. */
    private final SequencedSet<Object> names = new LinkedHashSet<>();

    UnwantedWork(WorkerRun run, Calls calls, Outbox outbox) {
        this.run = run;
        this.calls = calls;
        this.outbox = outbox;
    }

    /** Answers a frame's withdrawn requests, which stops every call that nothing else here waits for. */
    void sweep(Attempt frame) {
        List<Request> open = new ArrayList<>();
        for (Request request = frame.requests(); request != null; request = request.nextOfFrame) {
            if (request.isWithdrawn()) {
                open.add(request);
            }
        }
        open.forEach(this::keepCall);
        open.stream()
                .filter(request -> request.call != null)
                .forEach(request -> calls.refuse(request, Outcome.ABANDONED));
        for (MapItems group : List.copyOf(frame.groups)) {
            run.agenda.takeIf(group, Request::isWithdrawn, Integer.MAX_VALUE).forEach(calls::open);
        }
    }

    private void keepCall(Request request) {
        KeptCalls keeper = request.keeper();
        if (keeper != null && request.call != null) {
            Request standIn = new StandIn(request, keeper);
            keeper.added();
            standIn.charge();
            calls.openNow(standIn);
        }
    }

    /** Waits for a call in the place of a request that was withdrawn, as a foreseen one would. */
    private static final class StandIn extends Request {
        private final KeptCalls keeper;

        StandIn(Request withdrawn, KeptCalls keeper) {
            super(withdrawn.frame, withdrawn.callee, withdrawn.key, withdrawn.arguments);
            diversion = withdrawn.diversion;
            this.keeper = keeper;
        }

        @Override
        protected Waiter waiter() {
            return Waiter.NOBODY;
        }

        @Override
        protected boolean isWithdrawn() {
            return !keeper.areKept();
        }

        @Override
        protected boolean isEarly() {
            return true;
        }

        @Override
        protected boolean isCounted() {
            return false;
        }

        @Override
        protected void answer(Outcome outcome) {
            keeper.ended();
        }
    }

    /** Nothing here waits for a call that was lent. */
    void recall(Key key) {
        recalled.add(key);
        if (recalled.size() == Submit.MAX_TASKS) {
            flush();
        }
    }

    void flush() {
        if (!recalled.isEmpty()) {
            outbox.send(new WorkMessage.Unwanted(run.id, List.of(), recalled), 0);
            recalled = new ArrayList<>();
        }
    }

    void received(WorkMessage.Unwanted unwanted) {
        names.addAll(unwanted.tickets());
        names.addAll(unwanted.keys());
        for (Attempt frame : List.copyOf(run.taskFrames)) {
            Request request = frame.requests();
            if (!frame.closed && dismisses(Objects.requireNonNull(frame.task()))) {
                calls.close(frame);
            } else if (request != null && drops(request)) {
                calls.refuse(request, Outcome.ABANDONED);
            }
        }
        while (names.size() > MOST_REMEMBERED) {
            names.removeFirst();
        }
    }

    /** Answers a top-level call if its client has taken it back, and returns whether it did. It may be a lambda, which makes no request. */
    boolean dismisses(Task task) {
        Ticket ticket = names.isEmpty() ? null : task.ticket();
        if (ticket == null || !names.remove(ticket)) {
            return false;
        }
        outbox.send(new WorkMessage.Answer(run.id, ticket, Outcome.ABANDONED.bytes), run);
        return true;
    }

    /**
     * Whether this is the request of a lent call that has been taken back. A key counts once: if it is lent again and dropped
     * in error, its lender takes it back in time.
     */
    boolean drops(Request request) {
        Task task = names.isEmpty() || !request.isForwarded() ? null : request.frame.task();
        return task != null && task.ticket() == null && names.remove(request.key);
    }
}
