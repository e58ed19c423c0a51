package dev.knotwork.worker.core;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.WorkMessage.FailedHere;
import dev.knotwork.protocol.WorkMessage.Ruling;
import dev.knotwork.protocol.WorkMessage.SucceededElsewhere;
import dev.knotwork.values.call.LocalFailure;
import dev.knotwork.worker.core.Call.State;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The calls that have ended here in a {@link LocalFailure}, or have failed while they may have {@link CallCopies}. Each stays
 * held, with no frame, until the control leader has ruled.
 * It then fails, or is watched like a loan while another worker tries it.
 */
final class Retries {
    /** How long a ruling may take, and how long another worker has to claim the call. The second doubles each time. */
    static final long PATIENCE_NANOS = 5_000_000_000L;

    private static final int MOST_DOUBLINGS = 4;

    private static final class Failed {
        byte[] failure;
        long dueAt;
        int handovers;

        Failed(byte[] failure) {
            this.failure = failure;
        }
    }

    private final Map<Call, Failed> failed = new LinkedHashMap<>();
    final CallCopies copies;
    private final Calls calls;
    private final Outbox outbox;

    Retries(Calls calls, Outbox outbox) {
        this.calls = calls;
        this.outbox = outbox;
        this.copies = new CallCopies(calls, outbox);
    }

    /** Whether this is a failure that no caller may see until the control leader has ruled. */
    boolean needsRuling(byte[] outcome) {
        return copies.arePossible() ? LocalFailure.mayBeWithheld(outcome) : LocalFailure.is(outcome);
    }

    void add(Call call, byte[] failure) {
        call.hasFailedHere = true;
        Failed entry = failed.computeIfAbsent(call, _ -> new Failed(failure));
        entry.failure = failure;
        ask(call, entry);
    }

    void received(Ruling ruling) {
        Call call = calls.find(ruling.key());
        Failed entry = failed.get(call);
        if (call == null || entry == null || !awaitsRuling(call)) {
            return;
        }
        if (ruling.stands()) {
            calls.fail(call, LocalFailure.naming(ruling.tried(), entry.failure));
            return;
        }
        entry.dueAt = outbox.now + (PATIENCE_NANOS << Math.min(entry.handovers++, MOST_DOUBLINGS));
        outbox.send(new KeyMessage.Release(call.key(), call.crashes), call.run);
        Loans.watch(call, outbox);
    }

    /** A call that has failed here is about to leave the table. */
    void ended(Call call, Outcome outcome) {
        Failed entry = failed.remove(call);
        if (entry != null && LocalFailure.is(entry.failure) && !outcome.isFailure() && call.state != State.COMMITTING) {
            outbox.send(new SucceededElsewhere(call.run.id, outbox.workerName(), call.key()), 0);
        }
    }

    /** Asks again where a ruling is overdue, and claims the calls that another worker should have by now. */
    void look(Loans loans) {
        failed.forEach((call, entry) -> {
            if (outbox.now >= entry.dueAt && awaitsRuling(call)) {
                ask(call, entry);
            } else if (outbox.now >= entry.dueAt) {
                loans.claim(call);
            }
        });
    }

    private static boolean awaitsRuling(Call call) {
        return call.state == State.HELD && call.frame == null;
    }

    private void ask(Call call, Failed entry) {
        Attempt caller = call.waiter(0).frame;
        entry.dueAt = outbox.now + PATIENCE_NANOS;
        var task = List.of(Loans.taskOf(call, caller.depth));
        outbox.send(new FailedHere(caller.run.id, outbox.workerName(), call.key(), task, entry.failure), 0);
    }
}
