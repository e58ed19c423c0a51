package dev.knotwork.worker.core;

import dev.knotwork.protocol.ChildMessage;
import dev.knotwork.protocol.ChildMessage.Execute;
import dev.knotwork.protocol.ChildMessage.ExecuteNested;
import dev.knotwork.protocol.ChildMessage.Finished;
import dev.knotwork.protocol.ChildMessage.Nested;
import dev.knotwork.protocol.ChildMessage.Proceed;
import dev.knotwork.protocol.ChildMessage.Resolved;
import dev.knotwork.protocol.ChildMessage.Standing;
import dev.knotwork.protocol.FullCollections;
import dev.knotwork.protocol.Task;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the {@link Scheduler} in a child process. It claims nothing and times nothing: it starts what the
 * worker sends, and hands the worker each nested call and each outcome. Its one decision is how far a {@code map} may
 * run ahead of its answers.
 */
public final class ChildScheduler implements AttemptHost {
    /** A group may have the requests of this many turns unanswered. */
    private static final int TURNS_AHEAD = 32;

    /** @param standing what the worker was last told */
    private record Open(Request request, @Nullable MapItems group, Standing standing) {}

    private final Consumer<ChildMessage> worker;
    private final LongFunction<Lane> lanes;
    private final int slots;
    private final Map<Long, ChildAttempt> attempts = new HashMap<>();
    private final Map<Long, Open> open = new HashMap<>();
    private final Pauses pauses = new Pauses();
    private long lastRequest;
    private boolean alone;

    /** @param lanes gives the lane of a run */
    public ChildScheduler(Consumer<ChildMessage> worker, LongFunction<Lane> lanes, int slots) {
        this.worker = worker;
        this.lanes = lanes;
        this.slots = slots;
    }

    public boolean isIdle() {
        return attempts.isEmpty();
    }

    public void execute(Execute order) {
        alone = order.alone();
        Task task = new Task(order.bundle(), order.routine(), order.arguments(), order.depth(), null);
        begin(order.attempt(), order.run(), task, order.claimed());
    }

    private void begin(long id, long run, Task task, boolean isClaimed) {
        ChildAttempt attempt = new ChildAttempt(id, run, lanes.apply(run), task, isClaimed);
        attempts.put(attempt.id, attempt);
        attempt.lane().start(attempt, true);
    }

    public void execute(ExecuteNested order) {
        Open waiting = open.get(order.request());
        if (waiting == null) {
            worker.accept(new Finished(order.attempt(), Outcome.ABANDONED.bytes));
            return;
        }
        Request request = waiting.request();
        Attempt outer = request.frame;
        Task task = new Task(
                request.callee.bundle(),
                Task.marked(request.callee.name(), request.isAhead()),
                request.arguments,
                outer.depth + 1,
                null);
        ChildAttempt attempt = new ChildAttempt(order.attempt(), outer.runId(), outer.lane(), task, true);
        attempt.resolve(request.callee);
        attempts.put(attempt.id, attempt);
        request.runHere(attempt);
    }

    public void abandon(long id) {
        ChildAttempt attempt = attempts.get(id);
        if (attempt != null) {
            close(attempt);
        }
    }

    public void resolve(Resolved resolved) {
        Open answered = open.remove(resolved.request());
        if (answered == null) {
            return;
        }
        Request request = answered.request();
        ChildAttempt attempt = (ChildAttempt) request.frame;
        attempt.open.remove(resolved.request());
        Outcome outcome = new Outcome(request.key, resolved.outcome());
        // The worker has checked the stamp. Here too it must be seen, since the caller's own stamp has to cover it.
        Key instead = outcome.isConditional() ? request.callee.keyInstead(outcome) : null;
        if (instead != null) {
            request.key = instead;
            if (!send(request, answered.group()) && answered.group() != null) {
                advance(answered.group(), -1);
            }
            return;
        }
        if (!Outcomes.isFailure(outcome.bytes)) {
            // A trip to the worker costs far more than a place in the cache.
            request.callee.sawDuplicate();
            request.callee.remember(outcome);
        }
        request.answer(outcome);
        if (answered.group() != null) {
            advance(answered.group(), -1);
        }
    }

    /** See {@link ChildMessage.LookAhead}. */
    public void lookAhead(long request) {
        Open waiting = open.get(request);
        if (waiting != null && waiting.request().mayFindWork()) {
            waiting.request().wakeToFindWork();
        }
    }

    @Override
    public void ask(Request request) {
        send(request, null);
    }

    @Override
    public void offer(MapItems group, List<? extends Request> requests) {
        int sent = 0;
        for (Request request : requests) {
            sent += send(request, group) ? 1 : 0;
        }
        advance(group, sent);
    }

    @Override
    public void withdrawn(Attempt attempt) {
        List<Long> ids = ((ChildAttempt) attempt)
                .open.entrySet().stream()
                        .filter(each -> each.getValue().isWithdrawn())
                        .map(Map.Entry::getKey)
                        .toList();
        if (!ids.isEmpty()) {
            worker.accept(new ChildMessage.Unreached(ids));
            ids.forEach(id -> resolve(new Resolved(id, Outcome.ABANDONED.bytes)));
        }
    }

    /** A child that runs one call at a time is sent no other until that waits for a call, so it pauses nothing. */
    @Override
    public void pause(Pause pause) {
        if (alone) {
            pause.end(true);
        } else {
            pauses.add(pause);
        }
    }

    /** Lets the threads go on that there is room for, beside so many steps that wait for a slot. */
    public void resume(int ready) {
        pauses.resume(ready, System.nanoTime());
    }

    /** Call it about ten times a second. */
    public void tidy() {
        open.replaceAll((id, told) -> {
            Standing standing = standingOf(told.request());
            if (standing.equals(told.standing())) {
                return told;
            }
            worker.accept(new ChildMessage.NestedTurn(id, standing));
            return new Open(told.request(), told.group(), standing);
        });
        if (!pauses.isEmpty()) {
            FullCollections.request(FullCollections.Reason.HELD_UP_RUN);
        }
    }

    /**
     * See {@link Proceed}. If it waits for no call and nothing runs, it waits for a thread that may be paused.
     *
     * @param stuck see {@link Engine#isStuck}
     */
    public void proceed(long id, boolean stuck) {
        ChildAttempt attempt = attempts.get(id);
        if (attempt != null && stuck) {
            attempt.lane().promote(Set.of(attempt));
        }
        if (attempt != null
                && !pauses.forceDue(attempt)
                && attempt.awaitedCalls().isEmpty()) {
            Lane.Load load = attempt.lane().load();
            if (load.ready() + load.running() == 0 && load.blocked() > 0) {
                var _ = pauses.forceOldest(Pause::holdsLock) || pauses.forceOldest(_ -> true);
            }
        }
    }

    @Override
    public void postpone(Attempt attempt, long bytes) {
        throw new IllegalStateException("A child process postpones nothing");
    }

    @Override
    public void finish(Attempt ended, byte[] outcome) {
        ChildAttempt attempt = (ChildAttempt) ended;
        if (attempts.remove(attempt.id, attempt)) {
            close(attempt);
            worker.accept(new Finished(attempt.id, outcome));
        }
    }

    /** The worker goes on with the calls that it had made, and their answers are dropped. */
    @Override
    public void startAgain(Attempt stuck) {
        ChildAttempt attempt = (ChildAttempt) stuck;
        if (attempt.closed) {
            finish(attempt, Outcome.ABANDONED.bytes);
        } else if (attempts.remove(attempt.id, attempt)) {
            close(attempt);
            begin(attempt.id, attempt.runId(), Objects.requireNonNull(attempt.task()), attempt.isClaimed);
        }
    }

    /** Returns false if it has answered the request instead. */
    private boolean send(Request request, @Nullable MapItems group) {
        ChildAttempt attempt = (ChildAttempt) request.frame;
        if (attempt.closed || !request.isNeeded()) {
            request.answer(Outcome.ABANDONED);
            return false;
        }
        Standing standing = standingOf(request);
        open.put(++lastRequest, new Open(request, group, standing));
        attempt.open.put(lastRequest, request);
        Callee callee = request.callee;
        worker.accept(new Nested(
                lastRequest,
                attempt.id,
                attempt.runId(),
                callee.bundle(),
                Task.marked(callee.name(), request.isAhead()),
                request.key,
                request.arguments,
                request.waiter().ordinal(),
                group != null,
                request.isEarly(),
                standing));
        return true;
    }

    private static Standing standingOf(Request request) {
        return new Standing(request.isDue(), request.mayFindWork());
    }

    /** Changes how many of a group's requests are open, and queues the turns for which there is then room. */
    private void advance(MapItems group, int change) {
        ChildAttempt attempt = (ChildAttempt) group.frame;
        if (attempt.closed) {
            group.abandon();
            return;
        }
        int unanswered = attempt.openByGroup.merge(group, change, Integer::sum);
        int room = TURNS_AHEAD - unanswered / group.requestsPerTurn();
        int turns = Math.min(Math.min(room, slots), group.untouched());
        for (int queued = group.queuedTurns(); queued < turns; queued++) {
            group.queueTurn();
        }
        if (unanswered == 0 && group.untouched() == 0) {
            attempt.openByGroup.remove(group);
        }
    }

    /** Answers all that an attempt waits for, so that its threads unwind. */
    private void close(ChildAttempt attempt) {
        attempt.markClosed();
        attempt.openByGroup.keySet().forEach(MapItems::abandon);
        attempt.openByGroup.clear();
        for (long request : attempt.open.keySet()) {
            Objects.requireNonNull(open.remove(request)).request().answer(Outcome.ABANDONED);
        }
        attempt.open.clear();
    }
}
