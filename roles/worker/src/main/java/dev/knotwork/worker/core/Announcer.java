package dev.knotwork.worker.core;

import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Running;
import dev.knotwork.protocol.relay.Market;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says which of one run's calls are on this worker's slots, so that they can start again without their parents if it is
 * lost. A short call would be over before the word arrived, so its parent is named in its place.
 */
final class Announcer {
    private static final long LOOK_NANOS = 10_000_000;

    /** A call is long once it has been on a slot for this long, or if others of its function have been. */
    private static final long LONG_NANOS = 100_000_000;

    /** A member of the control group may miss a word, so the last is repeated too. */
    private static final int EMPTY_REPEATS = 4;

    private final Run run;
    private final Outbox outbox;
    private final Map<Callee, Long> longUntil = new HashMap<>();
    private Map<Attempt, Long> since = Map.of();
    private Set<Attempt> told = Set.of();
    private int repeats;
    private long lookAt;
    private long repeatAt;

    Announcer(Run run, Outbox outbox) {
        this.run = run;
        this.outbox = outbox;
    }

    /** What it last said may have gone to a hub that was lost, and this worker may be the next. */
    void repeat() {
        lookAt = 0;
        repeatAt = 0;
    }

    void look() {
        if (outbox.now < lookAt || (repeats == 0 && run.load.running() == 0)) {
            return;
        }
        lookAt = outbox.now + LOOK_NANOS;
        longUntil.values().removeIf(until -> outbox.now >= until);
        Map<Attempt, Long> before = since;
        since = new HashMap<>();
        Set<Attempt> longCalls = new LinkedHashSet<>();
        Set<Attempt> parents = new LinkedHashSet<>();
        for (Attempt frame : run.lane.onSlots()) {
            Request waiter = neededBy(frame);
            if (waiter == null) {
                continue;
            }
            long began = before.getOrDefault(frame, outbox.now);
            since.put(frame, began);
            if (outbox.now - began >= LONG_NANOS) {
                longUntil.put(frame.callee(), outbox.now + Running.REPEAT_NANOS);
            }
            if (longUntil.containsKey(frame.callee()) || frame.callee().claimNanos(outbox.now) > LONG_NANOS) {
                longCalls.add(frame);
            } else if (neededBy(waiter.frame) != null) {
                parents.add(waiter.frame);
            }
        }
        if (!told.containsAll(longCalls) || outbox.now >= repeatAt) {
            tell(longCalls, parents);
        }
    }

    /** A request for the frame's call that plain Java has come to, if there is one. */
    private static @Nullable Request neededBy(Attempt frame) {
        Request waiter = frame.call == null || frame.closed ? null : frame.call.waiters;
        while (waiter != null && waiter.isEarly()) {
            waiter = waiter.nextOfCall;
        }
        return waiter;
    }

    private void tell(Set<Attempt> longCalls, Set<Attempt> parents) {
        told = longCalls;
        repeatAt = outbox.now + Running.REPEAT_NANOS;
        List<Task> tasks = new ArrayList<>();
        longCalls.forEach(frame -> tasks.add(taskOf(frame, Task.RUNNING)));
        parents.forEach(frame -> tasks.add(taskOf(frame, 0)));
        if (!tasks.isEmpty() || repeats > 0) {
            repeats = tasks.isEmpty() ? repeats - 1 : EMPTY_REPEATS;
            outbox.send(
                    new Running(
                            run.id,
                            outbox.worker(),
                            false,
                            Market.inMessages(tasks).getFirst()),
                    run);
        }
    }

    private static Task taskOf(Attempt frame, int rank) {
        return Loans.taskOf(frame, Task.NEW).after(Loss.NO_DEATH, rank);
    }
}
