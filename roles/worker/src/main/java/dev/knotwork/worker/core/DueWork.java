package dev.knotwork.worker.core;

import dev.knotwork.protocol.FullCollections;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Agenda.Tier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One run's reserve: what starts although the window or the budget is spent, so that neither can stop the run for good.
 *
 * <p>First there is the call that plain Java would be running. From a call that is named as due, this follows the
 * requests that are due. It opens the last whatever the memory, gives it a reserve slot if all the others are stuck, and
 * names it to the other workers if it is not here. While large calls wait for memory, one of its holders counts as due
 * too. That then ends in no more memory than plain Java would need for it, and the next holder takes its place.
 *
 * <p>Second, when nothing is moving, the deepest parent with no call under way may open one. Every parent then waits for
 * some call, so all end unless there is a cycle.
 */
final class DueWork {
    private static final long LOOK_NANOS = 100_000_000;
    private static final long REPEAT_NANOS = 1_000_000_000;
    private static final long KEEP_NANOS = 5 * REPEAT_NANOS / 2;

    /** Following a frame takes up to a tenth of this. */
    private static final long PAUSE_NANOS_PER_FRAME = 40_000;

    /** What a thread waits for cannot be seen if that is a future or a permit. So after a delay, anything may begin. */
    private static final long FIRST_DELAY_NANOS = 1_000_000_000;

    private static final long LONGEST_DELAY_NANOS = 8_000_000_000L;

    private final WorkerRun run;
    private final Engine engine;
    private final Calls calls;
    private final Loans loans;
    private final Outbox outbox;

    /** Until when each ticket or key is taken to be due. */
    private final Map<Object, Long> named = new LinkedHashMap<>();

    /** Until when each key that is elsewhere need not be named again. */
    private final Map<Key, Long> told = new HashMap<>();

    /** The holder that counts as due, and the frames that it was last found to wait for, in order. */
    private final SequencedSet<Attempt> line = new LinkedHashSet<>();

    /** The last frame here of each line that leads down from a name. */
    private final List<Attempt> tips = new ArrayList<>();

    /** Keys that have been named, and whose lines have no tips yet. */
    private final Set<Key> unfollowed = new LinkedHashSet<>();

    /** How many frames the last turn followed. The pause begins only after that, however long it took. */
    private int followed;

    private long lookAt;
    private long chooseAt;
    private long movedAt;
    private long delay = FIRST_DELAY_NANOS;

    DueWork(WorkerRun run, Engine engine, Calls calls, Loans loans, Outbox outbox) {
        this.loans = loans;
        this.run = run;
        this.engine = engine;
        this.calls = calls;
        this.outbox = outbox;
    }

    void received(WorkMessage.Due due) {
        named.values().removeIf(until -> outbox.now >= until);
        unfollowed.retainAll(named.keySet());
        due.tickets().forEach(ticket -> named.put(ticket, outbox.now + KEEP_NANOS));
        due.keys().stream().filter(key -> !named.containsKey(key)).forEach(unfollowed::add);
        due.keys().forEach(key -> named.put(key, outbox.now + KEEP_NANOS));
    }

    void look() {
        if (run.budget.isOnlyForDue()) {
            unfollowed.removeIf(key -> {
                Attempt frame = frameOf(calls.find(key));
                return frame != null && tips.add(frame);
            });
            tips.replaceAll(this::extend);
        }
        if (followed > 0) {
            lookAt = Math.max(lookAt, outbox.now + Math.min(REPEAT_NANOS, followed * PAUSE_NANOS_PER_FRAME));
            followed = 0;
        }
        if (named.isEmpty() || outbox.now < lookAt) {
            return;
        }
        lookAt = outbox.now + LOOK_NANOS;
        named.values().removeIf(until -> outbox.now >= until);
        Set<Attempt> due = new LinkedHashSet<>();
        tips.clear();
        for (Object name : named.keySet()) {
            Attempt frame = name instanceof Ticket ticket ? frameOf(ticket) : frameOf(calls.find((Key) name));
            while (frame != null && due.add(frame)) {
                Attempt next = follow(frame, LOOK_NANOS);
                if (next == null) {
                    tips.add(frame);
                }
                frame = next;
            }
        }
        followed = due.size();
        due.forEach(engine.isolation()::urge);
        if (engine.isStuck()) {
            // A call that this run needs may have been started by another.
            due.stream().map(Attempt::lane).distinct().forEach(lane -> lane.promote(due));
        }
    }

    /** For a run with nothing left here. A frame's arguments would keep the content that they name from being freed. */
    void forgetFrames() {
        tips.clear();
        line.clear();
    }

    /** Follows a line from its last tip, and returns the new one. It goes only down, since the line may be a cycle. */
    private Attempt extend(Attempt tip) {
        Attempt frame = tip;
        for (Attempt next; (next = follow(frame, 0)) != null && next.depth > frame.depth; ) {
            frame = next;
        }
        return frame;
    }

    /** Comes after each turn's other starts. */
    void unblock() {
        boolean still = run.starter.isStill();
        if (still && !run.tasks.isEmpty() && run.budget.isOnlyForDue()) {
            run.starter.start(
                    run.tasks.remove(), false); // It may be the chain that is due, which only its key can tell.
        } else if (still && run.budget.mostChains(0) > 0) {
            var _ = unblock(Tier.LOST, false) || unblock(Tier.NEW, false);
        }
        if (!run.waitsForMemory()) {
            movedAt = outbox.now;
        } else if (run.load.ready() + run.asking == 0) {
            followHolder();
            boolean blocked = still && run.load.blocked() > 0;
            if (!(blocked && run.pauses.forceOldest(Pause::holdsLock)) && engine.idleSlots() > 0) {
                heldUp(blocked);
            }
        }
    }

    /** Returns whether it started anything. */
    private boolean unblock(Tier tier, boolean forced) {
        run.agenda.visit(tier, group -> {
            while (run.starter.isStill() && !group.frame.hasOpenCalls() && !group.queued.isEmpty()) {
                Request request = run.agenda.takeFirst(group);
                request.forced = forced;
                calls.open(request);
            }
            if (run.starter.isStill() && !group.frame.hasOpenCalls() && group.untouched() > 0) {
                group.queueTurn();
                run.starter.expect();
            }
            return run.starter.isStill();
        });
        return !run.starter.isStill();
    }

    /** The run leaves slots idle for want of memory. */
    private void heldUp(boolean blocked) {
        if (run.callEndedAt > movedAt) {
            delay = FIRST_DELAY_NANOS;
        }
        if (outbox.now >= movedAt + delay) {
            movedAt = outbox.now;
            delay = Math.min(2 * delay, LONGEST_DELAY_NANOS);
            // What seems to be held may be garbage, and an idle worker would never collect it.
            FullCollections.request(FullCollections.Reason.HELD_UP_RUN);
            var _ = run.pauses.forceOldest(Pause::holdsLock)
                    || !blocked
                    || run.pauses.forceOldest(_ -> true)
                    || unblock(Tier.FOR_HOLDER, true)
                    || unblock(Tier.LARGE, true);
        }
    }

    private void followHolder() {
        while (!line.isEmpty() && line.getLast().closed) {
            line.removeLast();
        }
        Attempt frame;
        if (line.isEmpty() || outbox.now >= chooseAt) {
            chooseAt = outbox.now + LOOK_NANOS;
            line.clear();
            frame = run.lane.deepestHolder();
        } else {
            frame = line.removeLast();
        }
        while (frame != null && line.add(frame)) {
            frame = follow(frame, REPEAT_NANOS);
        }
    }

    /** Whether work that is due could be left unopened for long. */
    private boolean isHeldUp(WorkerRun owner) {
        return engine.isStuck()
                || owner.waitsForMemory()
                || !owner.budget.hasRoom()
                || owner.budget.seemsEndless()
                || owner.lattice.isCramped();
    }

    private @Nullable Attempt frameOf(Ticket ticket) {
        for (Attempt frame : run.taskFrames) {
            Task task = frame.task();
            if (task != null && ticket.equals(task.ticket())) {
                return frame;
            }
        }
        Task queued = isHeldUp(run) ? run.tasks.remove(ticket) : null;
        if (queued != null) {
            run.starter.start(queued, true);
        }
        return null;
    }

    private static @Nullable Attempt frameOf(@Nullable Call call) {
        return call == null ? null : call.frame;
    }

    /**
     * Returns the frame of the call that this one needs next, if that is here.
     *
     * @param patience how long it may wait for a call elsewhere before that is named
     */
    private @Nullable Attempt follow(Attempt frame, long patience) {
        frame.run.pauses.forceDue(frame);
        Request oldest = frame.dueRequest();
        Call call = oldest == null ? null : oldest.call;
        if (oldest == null || call == null) {
            openNext(frame);
            return null;
        }
        oldest.forced = true;
        boolean isElsewhere =
                call.state == Call.State.WAITING || (call.state == Call.State.LENT && run.budget.isOnlyForDue());
        if (isElsewhere && outbox.now >= frame.activeAt + patience) {
            told.values().removeIf(until -> outbox.now >= until);
            if (told.putIfAbsent(call.key(), outbox.now + REPEAT_NANOS) == null) {
                outbox.send(new WorkMessage.Due(run.id, List.of(), List.of(call.key())), 0);
            }
        }
        return frameOf(call);
    }

    private void openNext(Attempt frame) {
        if (!isHeldUp(frame.run)) {
            return;
        }
        for (MapItems group : List.copyOf(frame.groups)) {
            List<Request> next = frame.run.agenda.takeIf(group, Request::isDue, 1);
            if (!next.isEmpty()) {
                open(next.getFirst());
                return;
            }
            if (group.untouched() > 0 && group.queuedTurns() == 0 && group.isNextDue()) {
                group.queueTurn();
            }
        }
    }

    /** Opens a request that plain Java would be in now, unless the heap is full. */
    private void open(Request request) {
        WorkerRun owner = request.frame.run;
        request.forced = true;
        if (owner.budget.isOnlyForDue() && engine.isFilledBy(owner.budget.used, request.frame.depth)) {
            String message = "Calls are nested too deep at " + request.callee.label()
                    + ": a worker's heap is full after " + request.frame.depth
                    + " levels. Does the recursion ever end? If so, give the workers larger heaps.";
            request.frame.endless = new Outcome(request.key, Outcomes.Failure.TOO_DEEP.outcome(message));
        }
        if (!owner.budget.movesOn()) {
            calls.openNow(request);
            return;
        }
        Task task = loans.lend(request);
        if (task != null) {
            outbox.send(new WorkMessage.Scatter(owner.id, List.of(task)), 0);
        }
    }
}
