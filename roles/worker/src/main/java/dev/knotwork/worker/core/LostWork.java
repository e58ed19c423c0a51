package dev.knotwork.worker.core;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Task;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says which of one run's work is lost, and ranks it.
 *
 * <p>A task says whether it was lost. A call was if its worker had named it, or if its grant bears a crash count. Counts
 * are lost with hubs and leaders, so what a lost call needs next counts too, as its {@link Lineage}.
 */
final class LostWork {
    private static final long BURST_NANOS = 1_000_000_000;

    /** The calls of a parent that was not named are this many ranks behind it, since those of named ones were running. */
    private static final int UNNAMED = 8;

    private final WorkerRun run;
    private final Calls calls;
    private final Outbox outbox;
    private final int slots;

    private record Named(int rank, long until) {}

    /** The calls that a lost worker had named. */
    private final Map<Task.Name, Named> wereRunning = new HashMap<>();

    private long namedUntil = Long.MIN_VALUE;

    /** The lineage of lost calls that are granted together. */
    private @Nullable Lineage burst;

    private long burstUntil;

    LostWork(WorkerRun run, Calls calls, Outbox outbox, int slots) {
        this.run = run;
        this.calls = calls;
        this.outbox = outbox;
        this.slots = slots;
    }

    void place(Attempt frame, Task task) {
        if (task.lost()) {
            lead(frame, task.rank());
        }
    }

    /** For a call that has just been granted, and is still in the state that it asked in. */
    void place(Attempt frame, Call call) {
        int named = namedRank(call);
        if (named != Task.NEW) {
            lead(frame, named);
            return;
        }
        boolean isCounted = call.crashes != CrashCount.NONE;
        boolean leads = isCounted;
        Lineage from = isCounted ? burst() : null;
        int rank = from == null ? Task.NEW : from.rank();
        for (int i = 0; i < call.waiterCount(); i++) {
            Request waiter = call.waiter(i);
            Lineage above = waiter.frame.lineage == null ? null : waiter.frame.run.lost.lineageOf(waiter.frame);
            if (above != null && waiter.isForwarded()) {
                rank = Math.min(rank, waiter.frame.rank());
                leads = true;
            } else if (above != null && above.rank() <= rank) {
                rank = above.rank();
                from = above;
            }
        }
        if (from != null) {
            from.granted(call.callee.claimNanos(outbox.now));
        }
        if (leads) {
            lead(frame, rank);
        } else if (from != null) {
            frame.setRank(rank);
            frame.lineage = from;
        } else if (call.state == Call.State.WAITING) {
            // It has more likely been given back than lost, so it gets no reserve, and passes nothing on.
            frame.setRank(LostSteps.MAY_HAVE_RUN + 1);
            frame.lineage = new Lineage(frame.rank(), outbox.now, slots);
        }
    }

    /** Whether a call that is granted now may be one that a lost worker had named. */
    boolean hasNamed() {
        return outbox.now < namedUntil;
    }

    private int namedRank(Call call) {
        Named named = hasNamed() ? wereRunning.get(Loans.nameOf(call)) : null;
        return named == null ? Task.NEW : named.rank;
    }

    private void lead(Attempt frame, int rank) {
        frame.setRank(rank);
        frame.lineage = new Lineage(
                rank + (rank == Task.RUNNING ? 1 : UNNAMED), outbox.now + FailureTimes.REASSIGN_NANOS, slots);
    }

    private Lineage burst() {
        if (burst == null || outbox.now >= burstUntil) {
            burstUntil = outbox.now + BURST_NANOS;
            burst = new Lineage(0, burstUntil, slots);
        }
        return burst;
    }

    /** A frame's lineage, unless that has run out. The frame then becomes new work. */
    @Nullable
    Lineage lineageOf(Attempt frame) {
        if (frame.lineage != null && outbox.now >= frame.lineage.until) {
            frame.lineage = null;
            frame.setRank(Task.NEW);
            run.agenda.refile(frame);
        }
        return frame.lineage;
    }

    /** These calls were running, or about to, on a worker that is lost, so they go first, now or once they are granted. */
    void wereRunning(List<Task> tasks) {
        namedUntil = outbox.now + FailureTimes.REASSIGN_NANOS;
        wereRunning.values().removeIf(named -> outbox.now >= named.until);
        boolean hasNews = false;
        for (Task task : tasks) {
            Named old = wereRunning.get(task.name());
            hasNews |= old == null || task.rank() < old.rank;
            wereRunning.put(
                    task.name(), new Named(old == null ? task.rank() : Math.min(old.rank, task.rank()), namedUntil));
        }
        // Each lost worker's word is repeated to every other many times, and this reads all calls.
        if (hasNews) {
            leadNamed();
        }
    }

    /** A named call may have been dealt or granted as new work before anybody could tell that its worker was lost. */
    private void leadNamed() {
        calls.rows.expand(rows -> rows.run == run);
        Set<Attempt> found = calls.all().stream()
                .<Attempt>mapMulti((call, to) -> {
                    Attempt frame = call.frame;
                    if (frame != null && frame.run == run && frame.rank() > namedRank(call)) {
                        lead(frame, namedRank(call));
                        run.agenda.refile(frame);
                        to.accept(frame);
                    }
                })
                .collect(Collectors.toSet());
        if (!found.isEmpty()) {
            run.lane.takeBack(found::contains).forEach(frame -> {
                run.announcer.next.queued(Objects.requireNonNull(frame.call()), frame, false);
                run.lane.start(frame, false);
            });
        }
    }
}
