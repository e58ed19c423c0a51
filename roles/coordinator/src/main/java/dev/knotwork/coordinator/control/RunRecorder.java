package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes what the next leader needs to show the same runs: their states, times, order, progress, tables and logs. */
final class RunRecorder {
    private static final long WORKING_NANOS = 1_000_000_000;
    private static final long IDLE_NANOS = 5_000_000_000L;

    /** A run with many workers and functions is written less often, so that it adds 100 KB a second at most. */
    private static final long NANOS_PER_BYTE = 10_000;

    /** What has been written of one run. */
    static final class Mark {
        long turn;
        private Status.@Nullable State state;
        private long idleDueAt;
        private long restUntil;
        private boolean hasFailure;
    }

    private final LedgerWriter writer;
    private final UsageBook usage;

    /** The runs that may have something to write. */
    private final Set<Run> watched = new LinkedHashSet<>();

    private long lastTurn;

    RunRecorder(LedgerWriter writer, UsageBook usage) {
        this.usage = usage;
        this.writer = writer;
    }

    /** The runs that have ended in the order of their ending, and then the others in the order of their opening. */
    static Comparator<Run> order(long now) {
        return Comparator.<Run, Boolean>comparing(run -> run.state(now).isOpen())
                .thenComparingLong(run -> run.mark.turn);
    }

    /** Takes a run that has been read from the ledger. */
    void inherit(Run run, long now) {
        run.mark.turn = run.mark.turn == 0 ? lastTurn + 1 : run.mark.turn;
        run.mark.state = run.state(now);
        lastTurn = Math.max(lastTurn, run.mark.turn);
        watch(run);
    }

    /** Something may have changed in it. It is watched until it has ended and all is written. */
    void watch(Run run) {
        watched.add(run);
    }

    /** Writes it now, and runs an action once that is durable. */
    void write(Run run, long now, Runnable then) {
        writer.write(details(run, now), then);
        writeParts(run, now);
    }

    void writeIfDue(Run run, long now) {
        Status.State state = run.state(now);
        Mark mark = run.mark;
        boolean changed = !run.jobs.isEmpty() || !run.tally.isRecorded() || (state.isOpen() && now >= mark.idleDueAt);
        if (state != mark.state || (changed && now >= mark.restUntil)) {
            details(run, now).forEach(change -> writer.writeLazily(change, now));
            writeParts(run, now);
        }
    }

    void tick(long now) {
        watched.removeIf(run -> {
            writeIfDue(run, now);
            return !run.state(now).isOpen() && run.tally.isRecorded();
        });
    }

    private List<Change> details(Run run, long now) {
        Status.State state = run.state(now);
        Mark mark = run.mark;
        if (mark.state == null || mark.state.isOpen() != state.isOpen()) {
            mark.turn = ++lastTurn;
        }
        mark.state = state;
        mark.idleDueAt = now + IDLE_NANOS;
        List<Change> changes = new ArrayList<>(
                List.of(run.header(), run.details(mark.turn, now).toChange(run.id)));
        if (!state.isOpen()) {
            changes.add(RunHistory.row(run.status(now)));
        }
        if (!run.failure.isEmpty() && !mark.hasFailure) {
            mark.hasFailure = true;
            changes.add(RunHistory.row(run.status(now), run.failure));
        }
        return changes;
    }

    private void writeParts(Run run, long now) {
        List<Change.Part> parts = new ArrayList<>(run.tally.record(run.id));
        run.returns.record(run.id).ifPresent(parts::add);
        run.jobs.values().forEach(job -> parts.addAll(job.record(run.id)));
        parts.forEach(part -> writer.writeLazily(part, now));
        run.tally.bill(run.user(), usage).ifPresent(change -> writer.writeLazily(change, now));
        long bytes = parts.stream().mapToLong(Change::size).sum();
        run.mark.restUntil = now + Math.max(WORKING_NANOS, bytes * NANOS_PER_BYTE);
    }
}
