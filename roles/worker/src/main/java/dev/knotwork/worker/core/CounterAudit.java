package dev.knotwork.worker.core;

import java.util.IdentityHashMap;
import java.util.List;

/**
 * Recounts what the scheduler counts by hand. A counter that had drifted would narrow a run's window until it stalled,
 * with nothing to show why. So a mismatch ends the worker's JVM with the figures in its log, and its calls run again.
 */
final class CounterAudit {
    private static final long LEAST_PAUSE_NANOS = 1_000_000_000;

    /** Looking at a call is a trip to memory, so this keeps the audit to about a thousandth of the thread's time. */
    private static final long PAUSE_NANOS_PER_CALL = 200_000;

    private long nextAt = Long.MIN_VALUE;

    boolean isDue(long now) {
        return now >= nextAt;
    }

    void check(List<WorkerRun> runs, Calls calls, WorkerBudget budget, long now) {
        nextAt = now + LEAST_PAUSE_NANOS + PAUSE_NANOS_PER_CALL * calls.size();
        IdentityHashMap<WorkerRun, int[]> byState = new IdentityHashMap<>();
        runs.forEach(run -> byState.put(run, new int[Call.State.values().length]));
        for (Call call : calls.all()) {
            int[] counts = byState.get(call.run);
            if (counts != null) {
                counts[call.state.ordinal()]++;
            }
        }
        for (Rows rows : calls.rows.all()) {
            int[] counts = byState.get(rows.run);
            for (int row = 0; counts != null && row < rows.next; row++) {
                counts[rows.state(row).ordinal()] += rows.isOpen(row) ? 1 : 0;
            }
        }
        byState.forEach((run, counts) -> {
            expect(run, "asked calls", run.asking, counts[Call.State.ASKED.ordinal()]);
            expect(run, "held calls", run.held, counts[Call.State.HELD.ordinal()]);
            expect(run, "committing calls", run.committing, counts[Call.State.COMMITTING.ordinal()]);
            expect(run, "ended calls in the table", 0, counts[Call.State.GONE.ordinal()]);
            for (Agenda.Tier tier : Agenda.Tier.values()) {
                expect(run, "queued requests", run.agenda.queued(tier), run.agenda.recountQueued(tier));
            }
        });
        if (budget.used < 0) {
            throw new IllegalStateException("Calls are thought to use " + budget.used + " bytes.");
        }
    }

    private static void expect(WorkerRun run, String what, int counted, int found) {
        if (counted != found) {
            throw new IllegalStateException(
                    "Run " + Long.toHexString(run.id) + " counts " + counted + " " + what + ", but has " + found + ".");
        }
    }
}
