package dev.knotwork.hub;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Ration;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.protocol.WorkMessage.Abstain;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Break;
import dev.knotwork.protocol.WorkMessage.Deadlocked;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.Due;
import dev.knotwork.protocol.WorkMessage.FailedHere;
import dev.knotwork.protocol.WorkMessage.Follow;
import dev.knotwork.protocol.WorkMessage.Followed;
import dev.knotwork.protocol.WorkMessage.Give;
import dev.knotwork.protocol.WorkMessage.LockWait;
import dev.knotwork.protocol.WorkMessage.OpenRun;
import dev.knotwork.protocol.WorkMessage.RetryOn;
import dev.knotwork.protocol.WorkMessage.Ruling;
import dev.knotwork.protocol.WorkMessage.Running;
import dev.knotwork.protocol.WorkMessage.Runs;
import dev.knotwork.protocol.WorkMessage.Scatter;
import dev.knotwork.protocol.WorkMessage.Stalled;
import dev.knotwork.protocol.WorkMessage.SucceededElsewhere;
import dev.knotwork.protocol.WorkMessage.Tasks;
import dev.knotwork.protocol.WorkMessage.Unwanted;
import dev.knotwork.protocol.relay.Patience;
import dev.knotwork.values.call.Outcomes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The open runs at a hub. It hands each {@link WorkMessage} to its run, and drops those of any other. */
final class Relays {
    private final Upstream control;
    private final Workers workers;
    private final Predicate<Link> isLate;
    private final AnswerRooms rooms;
    private final Ration wordBytes = RunningWords.rationOfBytes();
    private Map<Long, RunRelay> relays = new LinkedHashMap<>();

    /** Null until a control leader has said, since an empty list would make a worker drop what it brings along. */
    private @Nullable Runs runs;

    Relays(Upstream control, Workers workers, Predicate<Link> isLate) {
        this.control = control;
        this.workers = workers;
        this.isLate = isLate;
        this.rooms = new AnswerRooms(control, workers);
    }

    void opened(Link worker) {
        tellRuns(worker);
    }

    private void tellRuns(Link worker) {
        if (runs != null) {
            worker.send(
                    new Runs(runs.runs().stream()
                            .filter(run -> Workers.serves(worker, run))
                            .toList()),
                    0);
        }
    }

    void closed(Link worker, Loss loss) {
        rooms.closed(worker);
        relays.values().forEach(relay -> relay.closed(worker, loss));
    }

    /** Has the calls that a worker had named begin again elsewhere. */
    void tellWhatItRan(Link worker, Loss loss) {
        relays.values().forEach(relay -> relay.running.closed(worker, loss));
    }

    void recall(Link worker, Loss loss) {
        relays.values().forEach(relay -> relay.recall(worker, loss));
    }

    /** Sends up the answers that would wait for the end of this turn. */
    void flush() {
        relays.values().forEach(RunRelay::flush);
    }

    void reconsider() {
        relays.values().forEach(RunRelay::reconsider);
    }

    void newLeader() {
        relays.values().forEach(RunRelay::newLeader);
    }

    void fromWorker(Link worker, WorkMessage message, long now) {
        if (message instanceof Answer answer) {
            rooms.heard(worker, answer.outcome());
        }
        switch (message) {
            // The copy that took its place may yet succeed.
            case Answer answer when workers.isSetAside(worker) && Outcomes.isFailure(answer.outcome()) -> {}
            case FailedHere asked
            when workers.isSetAside(worker) && asked.task().isEmpty() ->
                worker.send(new Ruling(asked.worker(), asked.key(), false, List.of()), 0);
            case FailedHere failed
            when workers.isSetAside(worker) && failed.task().stream().anyMatch(task -> task.ticket() != null) -> {}
            case Answer answer -> with(answer.run(), relay -> relay.answer(worker, answer));
            case Demand demand
            when workers.isStaying(worker) && !isBarred(worker, demand.run()) -> {
                if (runs == null) {
                    // The worker knows this run from its last hub, and will not say again what it wants.
                    relays.put(demand.run(), relayOf(demand.run()));
                }
                with(demand.run(), relay -> relay.demand(worker, demand, now));
            }
            case Tasks tasks -> with(tasks.run(), relay -> relay.fromWorker(worker, tasks.tasks()));
            case Running word -> with(word.run(), relay -> relay.running.heard(worker, word, now));
            case FailedHere failed -> with(failed.run(), relay -> relay.failed(failed));
            case Scatter _ when control.isBehind() -> {}
            case Scatter _, SucceededElsewhere _ -> control.send(message, 0);
            case Unwanted _, Due _, WorkMessage.StillRunning _ -> control.send(message, 0);
            case WorkMessage.WhatWasRead _,
                    WorkMessage.WasRead _,
                    Stalled _,
                    Followed _,
                    WorkMessage.Awaited _,
                    WorkMessage.HeldUp _,
                    LockWait _ -> control.send(message, Patience.LAZY);
            default -> {}
        }
    }

    void fromControl(WorkMessage message) {
        switch (message) {
            case Tasks tasks -> with(tasks.run(), relay -> relay.fromControl(tasks.tasks()));
            case Give give -> with(give.run(), relay -> relay.give(give.count()));
            case Scatter scatter -> scatter(scatter);
            case RetryOn retry -> with(retry.run(), relay -> relay.retry(retry.tasks(), workers.named(retry.worker())));
            case Ruling ruling -> workers.named(ruling.worker()).forEach(worker -> worker.send(ruling, 0));
            // It is repeated, so a worker that is behind can have a later copy.
            case Running lost ->
                with(
                        lost.run(),
                        _ -> workers.staying().stream()
                                .filter(worker -> !worker.isBackedUp())
                                .forEach(worker -> worker.send(lost, 0)));
            case Runs open -> open(open);
            case WorkMessage.WhatWasRead _,
                    WorkMessage.WasRead _,
                    Break _,
                    Follow _,
                    WorkMessage.Awaited _,
                    Deadlocked _,
                    Abstain _,
                    Unwanted _,
                    Due _ -> workers.tellAll(message);
            default -> {}
        }
    }

    /** Returns when to call it again. */
    long tick(long now) {
        long next = Long.MAX_VALUE;
        for (RunRelay relay : relays.values()) {
            next = Math.min(next, relay.tick(now));
        }
        rooms.tick();
        return next;
    }

    private void open(Runs open) {
        Map<Long, RunRelay> kept = new LinkedHashMap<>();
        for (OpenRun run : open.runs()) {
            RunRelay relay = relayOf(run.run());
            relay.listed(run.backlog());
            relay.barred = run.barred();
            run.barred().stream().flatMap(workers::named).forEach(worker -> relay.closed(worker, Loss.NO_DEATH));
            kept.put(run.run(), relay);
        }
        relays = kept;
        if (!open.equals(runs)) {
            runs = open;
            workers.staying().forEach(this::tellRuns);
        }
    }

    private void scatter(Scatter scatter) {
        if (runs != null) {
            runs.runs().stream()
                    .filter(run -> run.run() == scatter.run())
                    .forEach(run -> workers.scatter(scatter, run));
        }
    }

    /** A worker may have asked for calls before it heard that. */
    private boolean isBarred(Link worker, long id) {
        RunRelay relay = relays.get(id);
        return relay != null && relay.barred.contains(worker.hello().name());
    }

    private RunRelay relayOf(long run) {
        RunRelay relay = relays.get(run);
        return relay != null ? relay : new RunRelay(run, control, workers, isLate, wordBytes);
    }

    private void with(long run, Consumer<RunRelay> action) {
        RunRelay relay = relays.get(run);
        if (relay != null) {
            action.accept(relay);
        }
    }
}
