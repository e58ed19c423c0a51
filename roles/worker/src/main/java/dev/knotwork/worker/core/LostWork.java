package dev.knotwork.worker.core;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Overdue;
import dev.knotwork.protocol.relay.Market;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One run's lost work on a worker: what counts as such, in which order it goes, and when it is offered to others.
 *
 * <p>A task says whether it was lost. A call was if its grant bears a crash count, and may have been if the grant
 * follows a wait. Counts are lost with hubs and leaders, so what a lost call needs next counts too, as its {@link Lineage}.
 */
final class LostWork {
    /** A lost call that has had no slot here for this long is offered to whichever worker first has one. */
    private static final long PATIENCE_NANOS = 1_000_000_000;

    private static final long CLAIM_NANOS = 50_000_000;
    private static final long DEALT_NANOS = 200_000_000;

    /** The control leader has some that workers have offered. */
    boolean waitsElsewhere;

    /** When some last came here. */
    long cameAt;

    private final Run run;
    private final Loans loans;
    private final Outbox outbox;
    private final int slots;

    /** A lost thief's calls come back in any order, and it ran them in the order in which they were lent. */
    private final Burst counted = new Burst(false);

    /** Without a crash count, a call has more likely been given back than lost. */
    private final Burst uncounted = new Burst(true);

    /** Until when each call is known to have been running on a lost worker. */
    private final Map<Task.Name, Long> wereRunning = new HashMap<>();

    /** Until when each call is known to be on its way to a free slot elsewhere. */
    private final Map<Task.Name, Long> dealt = new HashMap<>();

    private long offerAt;

    /** The lineage of calls that come together, for parents that are not lost. */
    private final class Burst {
        private final boolean doubtful;
        private @Nullable Lineage lineage;
        private long until;

        Burst(boolean doubtful) {
            this.doubtful = doubtful;
        }

        Lineage lineage() {
            if (lineage == null || outbox.now >= until) {
                lineage = new Lineage(doubtful ? 1 : 0, slots);
                lineage.doubtful = doubtful;
                until = outbox.now + PATIENCE_NANOS;
            }
            return lineage;
        }
    }

    LostWork(Run run, Loans loans, Outbox outbox, int slots) {
        this.run = run;
        this.loans = loans;
        this.outbox = outbox;
        this.slots = slots;
    }

    void place(Attempt frame, Task task) {
        if (task.lost()) {
            dealt.remove(task.name());
            frame.precedence = place(new Lineage(task.rank(), slots), outbox.nextOrder(), false);
        }
    }

    /** For a call that has just been granted, and is still in the state that it asked in. */
    void place(Attempt frame, Call call) {
        Precedence place = placeOf(call);
        if (place != null) {
            frame.precedence = place;
        }
    }

    void ended(Attempt frame) {
        Precedence place = frame.precedence;
        if (place != null) {
            place.lineage().callEnded(outbox.now);
        }
    }

    private @Nullable Precedence placeOf(Call call) {
        if (!wereRunning.isEmpty() && wereRunning.containsKey(Loans.nameOf(call))) {
            return place(new Lineage(Task.RUNNING, slots), call.order, false);
        }
        Attempt parent = null;
        for (Request waiter = call.waiters; waiter != null; waiter = waiter.nextOfCall) {
            if (waiter.frame.isLost() && (parent == null || waiter.frame.rank() < parent.rank())) {
                parent = waiter.frame;
            }
        }
        boolean isCounted = call.crashes != CrashCount.NONE;
        if (parent != null) {
            Precedence above = Objects.requireNonNull(parent.precedence);
            if (parent.task() != null) {
                return place(above.lineage(), above.order(), false);
            }
            above.lineage().granted++;
            above.lineage().inherited += isCounted ? 0 : 1;
            return place(above.lineage(), call.order, !isCounted);
        }
        return isCounted || call.state == Call.State.WAITING
                ? place((isCounted ? counted : uncounted).lineage(), call.order, !isCounted && call.reclaimed)
                : null;
    }

    private Precedence place(Lineage lineage, long order, boolean inherited) {
        cameAt = outbox.now;
        return new Precedence(lineage, order, inherited, outbox.now);
    }

    /** Whether it has none that waits, nor any so new that its claim may be on its way. */
    boolean hasRoom() {
        return !waitsHere() && outbox.now >= cameAt + CLAIM_NANOS;
    }

    /** Whether any waits for a slot here. */
    boolean waitsHere() {
        return run.tasks.hasLost() || run.lane.lostSteps() > 0;
    }

    /** These calls were running on a worker that is lost, so they go first, now or once they are granted. */
    void wereRunning(List<Task> tasks) {
        Set<Task.Name> names = tasks.stream()
                .filter(task -> task.rank() == Task.RUNNING)
                .map(Task::name)
                .collect(Collectors.toSet());
        names.forEach(name -> wereRunning.put(name, outbox.now + FailureTimes.REASSIGN_NANOS));
        // A new leader may have dealt one as new work before it could tell that its worker was lost.
        for (Attempt frame : run.lane.takeBackAny(namedIn(names))) {
            Lineage lineage = new Lineage(Task.RUNNING, slots);
            Precedence place = frame.precedence;
            frame.precedence = place == null
                    ? place(lineage, outbox.nextOrder(), false)
                    : new Precedence(lineage, place.order(), false, place.since());
            run.lane.start(frame, false);
        }
    }

    /** These calls have been dealt to workers with room. Whoever else holds one, or is granted it next, lets it go. */
    void dealtElsewhere(List<Task> tasks) {
        tasks.forEach(task -> dealt.put(task.name(), outbox.now + DEALT_NANOS));
        letGo();
    }

    /** Call it in every turn. */
    void look() {
        if (!dealt.isEmpty()) {
            dealt.values().removeIf(until -> outbox.now >= until);
            letGo();
        }
        if (!wereRunning.isEmpty()) {
            wereRunning.values().removeIf(until -> outbox.now >= until);
        }
        offer();
    }

    private void letGo() {
        for (Attempt frame : run.lane.takeBackLost(namedIn(dealt.keySet()))) {
            Objects.requireNonNull(frame.precedence).lineage().countLeaves(1);
            var _ = loans.lend(frame);
        }
    }

    private static Predicate<Attempt> namedIn(Set<Task.Name> names) {
        return frame -> names.contains(Loans.nameOf(Objects.requireNonNull(frame.call)));
    }

    /** Offers the calls that have waited too long here to the control leader. They keep their places meanwhile. */
    private void offer() {
        if (outbox.now < offerAt || run.lane.lostSteps() == 0) {
            return;
        }
        offerAt = outbox.now + Overdue.REPEAT_NANOS;
        List<Task> tasks = new ArrayList<>();
        run.lane.showOverdue(outbox.now - PATIENCE_NANOS, (frame, rank) -> {
            if (!frame.closed && Loans.taskOf(frame, rank).lost()) {
                tasks.add(Loans.taskOf(frame, rank));
            }
        });
        if (!tasks.isEmpty()) {
            tasks.sort(Comparator.comparingInt(Task::rank));
            outbox.send(new Overdue(run.id, Market.inMessages(tasks).getFirst()), 0);
        }
    }
}
