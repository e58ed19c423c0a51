package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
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
 * Keeps one run's early work, which may never end, from holding up the call that plain Java would be running. From a
 * call that is named as due, it follows the requests that are due. It opens the last whatever the window, gives it a
 * reserve slot if all the others are stuck, and names it to the other workers if it is not here.
 *
 * <p>Due work never waits for memory. While other work does, one of the memory's holders counts as due too. It then
 * ends in no more memory than plain Java would need for it, and the next holder takes its place.
 */
final class DueWork {
    private static final long LOOK_NANOS = 100_000_000;
    private static final long REPEAT_NANOS = 1_000_000_000;
    private static final long KEEP_NANOS = 5 * REPEAT_NANOS / 2;

    /** Following a frame takes up to a tenth of this. */
    private static final long PAUSE_NANOS_PER_FRAME = 40_000;

    private final Run run;
    private final Engine engine;
    private final Calls calls;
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

    DueWork(Run run, Engine engine, Calls calls, Outbox outbox) {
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
        if (run.deep.isOnlyForDue()) {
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

    /** Follows a line from its last tip, and returns the new one. It goes only down, since the line may be a cycle. */
    private Attempt extend(Attempt tip) {
        Attempt frame = tip;
        for (Attempt next; (next = follow(frame, 0)) != null && next.depth > frame.depth; ) {
            frame = next;
        }
        return frame;
    }

    /** For when some of the run waits for memory. */
    void followHolder() {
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
    private boolean isHeldUp(Run owner) {
        return engine.isStuck() || !owner.postponed.isEmpty() || !owner.hasMemory() || owner.deep.seemsEndless();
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
            run.start(queued);
        }
        return null;
    }

    private @Nullable Attempt frameOf(@Nullable Call call) {
        if (call == null) {
            return null;
        }
        run.force(call);
        return call.frame;
    }

    /**
     * Returns the frame of the call that this one needs next, if that is here.
     *
     * @param patience how long it may wait for a call elsewhere before that is named
     */
    private @Nullable Attempt follow(Attempt frame, long patience) {
        frame.run.postponed.force(frame);
        Request oldest = null;
        for (Request request = frame.requests; request != null; request = request.nextOfFrame) {
            oldest = request.isDue() ? request : oldest;
        }
        Call call = oldest == null ? null : oldest.call;
        if (call == null) {
            openNext(frame);
            return null;
        }
        boolean isElsewhere =
                call.state == Call.State.WAITING || (call.state == Call.State.LENT && run.deep.isOnlyForDue());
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
        Request own = frame.takeUnopened();
        if (own != null) {
            frame.run.openDue(own);
            return;
        }
        for (MapItems group : List.copyOf(frame.groups)) {
            Request next =
                    group.queued.stream().filter(Request::isDue).findFirst().orElse(null);
            if (next != null) {
                frame.run.backlog.takeIf(group, next::equals).forEach(frame.run::openDue);
                return;
            }
            if (group.untouched() > 0 && group.queuedTurns() == 0 && group.isNextDue()) {
                group.queueTurn();
            }
        }
    }
}
