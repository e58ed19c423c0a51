package dev.knotwork.worker.isolation;

import dev.knotwork.protocol.ChildMessage;
import dev.knotwork.protocol.ChildMessage.Abandon;
import dev.knotwork.protocol.ChildMessage.Execute;
import dev.knotwork.protocol.ChildMessage.ExecuteNested;
import dev.knotwork.protocol.ChildMessage.Figures;
import dev.knotwork.protocol.ChildMessage.Finished;
import dev.knotwork.protocol.ChildMessage.Nested;
import dev.knotwork.protocol.ChildMessage.Resolved;
import dev.knotwork.protocol.NodeMessage.LongestCall;
import dev.knotwork.protocol.NodeMessage.Usage;
import dev.knotwork.protocol.RunMessage.Printed;
import dev.knotwork.protocol.Task;
import dev.knotwork.values.Key;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.worker.call.Programs;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.AttemptHost;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.core.Isolation;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import dev.knotwork.worker.restart.Restart;
import dev.knotwork.worker.slot.Inbox;
import dev.knotwork.worker.slot.RunLane;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A worker's dealings with one child that is in use. Each nested call of the child's becomes an ordinary request of the
 * worker's own attempt, so it is claimed, shared, lent, checked for cycles and cancelled like any other.
 *
 * <p>All state belongs to the scheduler's thread. Other threads reach it through the inbox.
 */
final class ChildSession {
    /** What happens in a session that its owner must act on. */
    interface Owner {
        void finished(IsolatedAttempt attempt, byte[] outcome);

        /** Numbers the attempt at a lock holder's callee, which must run in the same child. */
        IsolatedAttempt adopt(Attempt nested);

        /** See {@link Isolation#run}. */
        void run(Attempt attempt);

        void ended(ChildSession session, ChildProcess.Ending ending);
    }

    final Map<Long, IsolatedAttempt> attempts = new LinkedHashMap<>();

    /** As the child last said. */
    LongestCall longest = LongestCall.NONE;

    int readySteps;

    /** It has been killed because others had waited for it too long. */
    boolean isVacated;

    /** How many attempts it has been sent. What one leaves behind may harm the next. */
    int sent;

    /** Until then it is kept for the one attempt that it has, if that has been pardoned. */
    long keptUntil;

    private final ChildProcess child;
    private final Programs programs;
    private final Inbox inbox;
    private final Owner owner;

    /** Finding a callee may analyse it, which the thread that reads the child's heartbeats must not wait for. */
    private final ExecutorService resolver =
            Executors.newSingleThreadExecutor(Restart.essential("child-calls").factory());

    /** The resolver reads it too. */
    private final Map<Long, RunLane> lanes = new PinnedMap<>();

    private final Map<List<?>, Usage> counted = new HashMap<>();

    private final Map<Long, NestedRequest> requests = new HashMap<>();
    private long busyAt;
    private boolean hasAnswered;

    ChildSession(ChildProcess child, Programs programs, Inbox inbox, Owner owner, long now) {
        this.child = child;
        this.programs = programs;
        this.inbox = inbox;
        this.owner = owner;
        busyAt = now;
        child.listen(this::received);
        var _ = child.ended.thenAccept(ending -> {
            post(_ -> owner.ended(this, ending));
            resolver.shutdown();
        });
    }

    /** @param alone the child is to use one slot, which the first attempt decides for good */
    void execute(IsolatedAttempt isolated, boolean alone) {
        Attempt attempt = isolated.attempt;
        Task task = attempt.task();
        Key bundle = task == null ? attempt.callee().bundle() : task.bundle();
        String routine = task == null ? Task.marked(attempt.callee().name(), attempt.isAhead()) : task.routine();

        holdNamesIn(attempt.arguments());
        add(isolated);
        sent++;
        child.pipe.send(new Execute(
                isolated.id,
                attempt.runId(),
                bundle,
                routine,
                attempt.arguments(),
                attempt.depth(),
                alone,
                task == null));
    }

    private void add(IsolatedAttempt isolated) {
        if (attempts.isEmpty()) {
            child.expectSignOfLife();
        }
        isolated.session = this;
        attempts.put(isolated.id, isolated);
        lanes.put(isolated.attempt.runId(), (RunLane) isolated.attempt.lane());
    }

    void abandon(IsolatedAttempt isolated) {
        attempts.remove(isolated.id);
        child.pipe.send(new Abandon(isolated.id));
    }

    void urge(Attempt attempt) {
        attempts.values().stream()
                .filter(isolated -> isolated.attempt == attempt)
                .forEach(isolated -> child.pipe.send(new ChildMessage.Proceed(isolated.id)));
    }

    void dropResults() {
        child.pipe.send(new ChildMessage.DropResults());
    }

    /** Whether no attempt has ended or made a call in it yet, so it may still be loading their program. */
    boolean isCold() {
        return !hasAnswered;
    }

    boolean isKept(long now) {
        return sent == 1
                && now - keptUntil < 0
                && attempts.values().stream().anyMatch(isolated -> isolated.pardons > 0 && isolated.isContained());
    }

    boolean hasActiveAttempt() {
        return attempts.values().stream().anyMatch(IsolatedAttempt::isActive);
    }

    /** Kills a child that has frozen. Returns how long it has had nothing to do. */
    long watch(long now) {
        if (!attempts.isEmpty()) {
            busyAt = now;
            child.killIfSilent();
        }
        return now - busyAt;
    }

    void stop() {
        child.kill();
    }

    private void received(ChildMessage message) {
        switch (message) {
            case Nested nested -> resolver.execute(() -> resolve(nested));
            // Neither may overtake its Nested.
            case ChildMessage.NestedTurn turn -> resolver.execute(() -> post(_ -> heard(turn)));
            case ChildMessage.Unreached calls -> resolver.execute(() -> post(scheduler -> withdraw(calls, scheduler)));
            case Figures figures -> post(_ -> count(figures));
            case Finished finished -> post(_ -> finish(finished));
            default -> child.kill();
        }
    }

    private void resolve(Nested nested) {
        try {
            Task task = new Task(nested.bundle(), nested.routine(), nested.arguments(), 0, null);
            Callee callee = programs.calleeOf(task, Objects.requireNonNull(lanes.get(nested.run())));
            post(scheduler -> open(nested, callee, scheduler));
        } catch (RuntimeException | LinkageError e) {
            child.pipe.send(new Resolved(nested.request(), Outcomes.failure(nested.routine() + " cannot run: " + e)));
        }
    }

    private void open(Nested nested, Callee callee, AttemptHost scheduler) {
        IsolatedAttempt caller = attempts.get(nested.attempt());
        if (caller == null) {
            return;
        }
        hasAnswered = true;
        caller.countNestedCalls(nested.early() ? 0 : 1);
        NestedRequest request = new NestedRequest(caller, callee, nested);
        requests.put(nested.request(), request);
        if (nested.queued()) {
            scheduler.offer(caller.items, List.of(request));
        } else {
            scheduler.ask(request);
        }
    }

    private void heard(ChildMessage.NestedTurn turn) {
        NestedRequest request = requests.get(turn.request());
        if (request != null) {
            request.standing = turn.standing();
        }
    }

    private void withdraw(ChildMessage.Unreached calls, AttemptHost scheduler) {
        List<NestedRequest> open = calls.requests().stream()
                .map(requests::get)
                .filter(Objects::nonNull)
                .toList();
        open.forEach(request -> request.isWithdrawn = true);
        open.stream().map(request -> request.frame).distinct().forEach(scheduler::withdrawn);
    }

    private void finish(Finished finished) {
        IsolatedAttempt isolated = attempts.remove(finished.attempt());
        if (isolated != null) {
            hasAnswered = true;
            HeldNames.holdNamesIn(finished.outcome());
            owner.finished(isolated, finished.outcome());
        }
    }

    /** The child's figures count as the worker's own. */
    private void count(Figures figures) {
        longest = figures.longest();
        readySteps = figures.ready();
        for (Usage usage : figures.usage()) {
            Usage before = counted.put(List.of(usage.run(), usage.function()), usage);
            Objects.requireNonNull(lanes.get(usage.run()))
                    .record
                    .tally(usage.function())
                    .addFromChild(usage, before);
        }
        figures.stored()
                .forEach(stored ->
                        Objects.requireNonNull(lanes.get(stored.run())).record.countContent(stored.bytes()));
        for (Printed printed : figures.printed()) {
            byte[] text = printed.text().getBytes(StandardCharsets.UTF_8);
            Objects.requireNonNull(lanes.get(printed.run())).record.print(text, 0, text.length);
        }
    }

    private void holdNamesIn(byte[] encoded) {
        Envelope.names(encoded).forEach(child::hold);
    }

    private void post(Inbox.News news) {
        inbox.post(Inbox.NO_SLOT, news, true);
    }

    /** It stays open if the child dies, so that its call goes on, and the next child finds that saved or under way. */
    private final class NestedRequest extends Request {
        private final IsolatedAttempt caller;
        private final long number;
        private final Waiter waiter;
        private final boolean isAhead;
        private final boolean isEarly;
        private ChildMessage.Standing standing;
        private boolean isWithdrawn;

        NestedRequest(IsolatedAttempt caller, Callee callee, Nested nested) {
            super(caller.attempt, callee, nested.key(), nested.arguments());
            this.caller = caller;
            isAhead = Task.isAhead(nested.routine());
            number = nested.request();
            isEarly = nested.early();
            standing = nested.standing();
            waiter = Waiter.values()[nested.waiter()];
        }

        @Override
        protected boolean isAhead() {
            return isAhead;
        }

        @Override
        protected boolean isDue() {
            return standing.due();
        }

        @Override
        protected boolean isEarly() {
            return isEarly;
        }

        @Override
        protected boolean isCounted() {
            return !isEarly;
        }

        @Override
        protected boolean mayFindWork() {
            return standing.mayFindWork() && caller.session == ChildSession.this;
        }

        @Override
        protected void wakeToFindWork() {
            child.pipe.send(new ChildMessage.LookAhead(number));
        }

        @Override
        protected boolean isWithdrawn() {
            return isWithdrawn;
        }

        @Override
        protected Waiter waiter() {
            return waiter;
        }

        @Override
        protected boolean isIsolated() {
            return true;
        }

        @Override
        protected void answer(Outcome outcome) {
            requests.remove(number);
            caller.countNestedCalls(isEarly ? 0 : -1);
            if (caller.session == ChildSession.this) {
                holdNamesIn(outcome.bytes);
                child.pipe.send(new Resolved(number, outcome.saved()));
            }
        }

        /** If the lock went with its process, the callee waits for a child as any other attempt does. */
        @Override
        protected void runHere(Attempt body) {
            if (caller.session == ChildSession.this) {
                IsolatedAttempt nested = owner.adopt(body);
                add(nested);
                child.pipe.send(new ExecuteNested(nested.id, number));
            } else {
                owner.run(body);
            }
        }
    }
}
