package dev.knotwork.worker.core;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Ration;
import dev.knotwork.protocol.Task;
import dev.knotwork.values.KeyTable;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says which of one run's work is lost, and ranks it.
 *
 * <p>A task says whether it was lost. A call was if its worker had named it, or if its grant bears a crash count. Counts
 * are lost with hubs and leaders, so what a lost call needs next counts too, as its {@link Lineage}.
 */
final class LostWork {
    private static final long BURST_NANOS = 1_000_000_000;

    /** The search for named calls takes about a millisecond for each slice, and rests so long after it. */
    private static final long SLICE_GAP_NANOS = 5_000_000;

    private static final int PLACES_IN_SLICE = 8192;
    private static final int ROWS_IN_SLICE = 4096;

    /** The calls of a parent that was not named are this many ranks behind it, since those of named ones were running. */
    private static final int UNNAMED = 8;

    /**
     * A lost call's calls cannot be rows, and cost the scheduler several times as much. A worker that is lost amid short calls leaves
     * tens of thousands, whose order hardly matters. So where steps are this short, only so many lead in a second for each slot.
     */
    private static final long SHORT_STEP_NANOS = 500_000;

    private static final int LEADS_PER_SECOND = 32;

    private final WorkerRun run;
    private final Calls calls;
    private final Outbox outbox;
    private final int slots;
    private final Ration leads;

    private record Named(int rank, long until) {}

    /** The calls that a lost worker had named, from the one that was named longest ago. */
    private final SequencedMap<Task.Name, Named> wereRunning = new LinkedHashMap<>();

    private long namedUntil = Long.MIN_VALUE;

    /** Where the search for named calls has got to, among the rows and then among the others. It is null between searches. */
    private KeyTable<Call>.@Nullable Sweep sweep;

    private int nextRows;
    private long sliceAt = Long.MIN_VALUE;

    /** A call has been named since the last search began. */
    private boolean hasNews;

    /** The lineage of lost calls that are granted together. */
    private @Nullable Lineage burst;

    private long burstUntil;

    LostWork(WorkerRun run, Calls calls, Outbox outbox, int slots) {
        this.run = run;
        this.calls = calls;
        this.outbox = outbox;
        this.slots = slots;
        leads = new Ration((long) LEADS_PER_SECOND * slots);
    }

    void place(Attempt frame, Task task) {
        if (task.lost() && (task.rank() <= LostSteps.MAY_HAVE_RUN || takeLead())) {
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
        boolean isCounted =
                call.crashes != CrashCount.NONE && (!NextCalls.isTooShortToName(call.callee, outbox.now) || takeLead());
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

    /** Whether a lost worker had named a row's call. */
    boolean isNamed(Rows rows, int row) {
        return outbox.now < namedUntil && namedRank(rows.callee(row), (byte[]) rows.arguments(row)) != Task.NEW;
    }

    private int namedRank(Call call) {
        return outbox.now < namedUntil ? namedRank(call.callee, call.arguments) : Task.NEW;
    }

    private int namedRank(Callee callee, byte[] arguments) {
        Named named = wereRunning.get(new Task.Name(callee.bundle(), callee.name(), ByteBuffer.wrap(arguments)));
        return named == null ? Task.NEW : named.rank;
    }

    /** Whether one more lost call would go before the work that is under way. */
    boolean mayLead() {
        return run.stepNanos() > SHORT_STEP_NANOS || leads.hasSome(outbox.now);
    }

    private boolean takeLead() {
        boolean may = mayLead();
        if (leads.hasSome(outbox.now)) {
            leads.spend(1, outbox.now);
        }
        return may;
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
        while (!wereRunning.isEmpty() && outbox.now >= wereRunning.firstEntry().getValue().until) {
            wereRunning.pollFirstEntry();
        }
        for (Task task : tasks) {
            Named old = wereRunning.get(task.name());
            hasNews |= old == null || task.rank() < old.rank;
            wereRunning.putLast(
                    task.name(), new Named(old == null ? task.rank() : Math.min(old.rank, task.rank()), namedUntil));
        }
    }

    /**
     * A named call may have been granted as new work before anybody could tell that its worker was lost. A name gives no key, so
     * all calls are read. That is done a slice in a turn, and one search serves all the names that came before it.
     */
    void search() {
        if ((sweep == null && !hasNews) || outbox.now < sliceAt) {
            return;
        }
        sliceAt = outbox.now + SLICE_GAP_NANOS;
        if (sweep == null || nextRows > 0) {
            hasNews &= sweep != null;
            nextRows = calls.rows.visit(nextRows, ROWS_IN_SLICE, this::expandNamed);
            sweep = calls.sweep();
        }
        if (nextRows == 0) {
            leadNamed(sweep.slice(PLACES_IN_SLICE));
            sweep = sweep.isOver() ? null : sweep;
        }
    }

    /** How long the search can do without a turn. */
    long pause() {
        return sweep == null && !hasNews ? Long.MAX_VALUE : sliceAt - outbox.now;
    }

    private void expandNamed(Rows rows) {
        for (int row = 0; rows.run == run && row < rows.next; row++) {
            if (rows.state(row) == Call.State.HELD && isNamed(rows, row)) {
                calls.rows.expand(rows, row);
            }
        }
    }

    private void leadNamed(List<Call> slice) {
        Set<Attempt> unbegun = new HashSet<>();
        for (Call call : slice) {
            Attempt frame = call.frame;
            if (frame != null && frame.run == run && frame.rank() > namedRank(call)) {
                lead(frame, namedRank(call));
                run.agenda.refile(frame);
                if (!frame.hasWaited()) {
                    unbegun.add(frame);
                }
            }
        }
        if (!unbegun.isEmpty()) {
            run.lane.takeBack(unbegun::contains).forEach(frame -> {
                run.announcer.next.queued(Objects.requireNonNull(frame.call()), frame, false);
                run.lane.start(frame, false);
            });
        }
    }
}
