package dev.knotwork.worker.core;

import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.SectionMessage;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.values.Prefetch;
import dev.knotwork.values.call.Outcomes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A worker's logic. The hub speaks to it as an {@link Endpoint}, and attempts as their {@link AttemptHost}. */
public final class Scheduler implements Endpoint, AttemptHost {
    /** Longer than it takes to find a run's next cycle, so that stealing pauses until the last is broken. */
    private static final long AFTER_CYCLE_NANOS = 5_000_000_000L;

    /** The patience of what nobody is waiting for, and the longest pause between turns while there is work. */
    static final long LEISURE_NANOS = 20_000_000;

    private static final long REPORT_NANOS = 500_000_000;

    private final Loop loop;
    private final Uplink uplink;
    private final Engine engine;
    private final Outbox outbox;
    private final Calls calls;
    private final Loans loans;
    private final EndlessWaits stalls;
    private final HoldUps holdUps;
    private final VainWaits vainWaits;
    private final StallReporter stallReporter;
    private final WorkerBudget budget;
    private final CounterAudit audit = new CounterAudit();
    private Map<Long, StealClient> runs = new LinkedHashMap<>();
    private final Map<String, Allowance> allowances = new HashMap<>();
    private final List<WorkerRun> busy = new ArrayList<>();

    /** The open runs, by their {@linkplain WorkerBudget#fullness fullness} in the last turn. */
    private final List<StealClient> inTurnOrder = new ArrayList<>();

    private long reportAt;

    /** When the {@linkplain StealClient#isResting resting} runs next have a turn. */
    private long roundAt;

    private @Nullable Drain drain;
    private boolean left;

    /** Whether {@link Outbox#now} has been read in this turn. */
    private boolean inTurn;

    public Scheduler(Loop loop, Uplink uplink, int batching, boolean local, Function<Scheduler, Engine> engine) {
        this.loop = loop;
        this.uplink = uplink;
        outbox = new Outbox(uplink, batching, local);
        this.engine = engine.apply(this);
        budget = new WorkerBudget(this.engine.slots());
        calls = new Calls(outbox, this.engine.isolation());
        loans = new Loans(calls, outbox);
        holdUps = new HoldUps(calls, outbox);
        vainWaits = new VainWaits(calls, outbox);
        stalls = new EndlessWaits(calls);
        stallReporter = new StallReporter(calls, outbox);
    }

    @Override
    public void ask(Request request) {
        request.charge();
        if (request.frame.run.unwanted.drops(request)) {
            request.settle(Outcome.ABANDONED);
            return;
        }
        if (!request.frame.run.hurry.review(request) && calls.rows.open(request)) {
            return;
        }
        calls.open(request);
        if (request.waiter() == Request.Waiter.ALONE) {
            stalls.watchAlone(request);
        }
    }

    @Override
    public void prefetchToAsk(@Nullable Object[] news) {
        calls.prefetcher.beforeOpening(news);
    }

    @Override
    public void offer(MapItems group, List<? extends Request> requests) {
        queue(group, null, requests);
    }

    @Override
    public void offer(MapItems group, ItemRows rows, List<? extends Request> requests) {
        queue(group, rows, requests);
    }

    private void queue(MapItems group, @Nullable ItemRows rows, List<? extends Request> requests) {
        if (group.frame.closed) {
            group.abandon();
            if (rows != null) {
                rows.takeAll().forEach(this::ask);
            }
            requests.forEach(this::ask);
            return;
        }
        long sum = 0;
        for (Request request : requests) {
            sum += request.prefetchWhole();
        }
        Prefetch.keep(sum);
        for (Request request : requests) {
            request.charge();
        }
        int made = requests.size();
        if (rows != null) {
            rows.charge();
            made += rows.unopened();
        }
        if (group.frame.hurried) {
            group.frame.hurried = false;
        }
        group.frame.run.lost.lineageOf(group.frame);
        if (group.tier == null) {
            group.frame.run.fanOut.note(group.frame.depth, made + group.untouched());
        }
        group.frame.run.agenda.add(group, rows, requests);
        if (group.frame.endless != null) {
            group.frame.run.openAll(group);
        }
    }

    @Override
    public void withdrawn(Attempt frame) {
        frame.run.unwanted.sweep(frame);
    }

    @Override
    public void postpone(Attempt attempt, long bytes) {
        Task task = attempt.task();
        if (!attempt.closed && task != null) {
            attempt.run.tasks.giveBack(task, bytes);
        } else if (!attempt.closed) {
            calls.giveBack(Objects.requireNonNull(attempt.call()), bytes);
        }
        attempt.markClosed();
        finish(attempt, Outcome.ABANDONED.bytes);
    }

    @Override
    public void pause(Pause pause) {
        pause.frame.run.pauses.add(pause);
    }

    /** The lanes of the runs that have ended, and have nothing left here. */
    public List<Lane> finishedLanes() {
        return runs.values().stream()
                .filter(trader -> trader.run.hasEnded && trader.run.isEmpty())
                .map(trader -> trader.run.lane)
                .toList();
    }

    /** Whether any task or call of a bundle may be open here. */
    public boolean hasWorkOf(Key bundle) {
        return !calls.areFew()
                || runs.values().stream()
                        .flatMap(market -> market.run.taskFrames.stream())
                        .map(Attempt::task)
                        .anyMatch(task -> task != null && task.bundle().equals(bundle))
                || calls.all().stream().anyMatch(call -> call.callee.bundle().equals(bundle));
    }

    /** Tells the control leader of calls that are blocked by locks. */
    public void report(WorkMessage.LockWait wait) {
        outbox.send(wait, 0);
    }

    @Override
    public void startAgain(Attempt frame) {
        Task task = frame.task();
        if (task != null && !frame.closed) {
            frame.run.starter.start(task, false);
        }
        frame.markClosed();
        finish(frame, Outcome.ABANDONED.bytes);
    }

    @Override
    public void finish(RowResult ended) {
        if (!calls.rows.finish(ended)) {
            finish(ended.frame, ended.result);
        } else if (ended.mayHaveCalls) {
            calls.close(ended.frame);
        }
    }

    @Override
    public void finish(Attempt frame, byte[] outcome) {
        Task task = frame.task();
        if (frame.ended || (task == null && frame.call() == null)) {
            return;
        }
        frame.ended = true;
        if (task == null) {
            calls.finish(frame, outcome);
            return;
        }
        if (task.ticket() != null && !frame.closed && !calls.retries.copies.isVoid(frame, outcome)) {
            WorkMessage.Answer answer = new WorkMessage.Answer(frame.run.id, task.ticket(), outcome);
            if (frame.needsRetryAlone() && Outcomes.isFailure(outcome)) {
                engine.isolation().run(frame.run.frameFor(task).retrying());
            } else if (calls.retries.needsRuling(outcome)) {
                outbox.send(
                        new WorkMessage.FailedHere(
                                frame.run.id,
                                outbox.workerName(),
                                task.ticket().key(frame.run.id),
                                List.of(task),
                                outcome),
                        0);
            } else {
                outbox.send(answer, frame.run);
            }
        }
        frame.run.window.taskEnded();
        frame.run.taskFrames.remove(frame);
        frame.run.deal.count(task, -1, outbox.now);
        frame.run.budget.use(-frame.bytes);
        calls.close(frame);
    }

    /**
     * Takes no more work, gives up what it has not started, and leaves once the rest is saved or the time is up. It
     * then runs an action, and is of no further use.
     */
    public void drain(long limitNanos, Runnable then) {
        drain = new Drain(loop.now(), limitNanos, then);
        report(false, 0);
    }

    @Override
    public void opened(Link link) {
        uplink.opened();
        outbox.opened();
        calls.repeat();
        runs.values().forEach(StealClient::forgetTold);
        runs.values().forEach(trader -> trader.run.announcer.repeat());
        engine.repeat();
        engine.dropResults();
        report(true, 0);
    }

    @Override
    public void closed(Link link, String reason) {
        uplink.closed();
        runs.values().forEach(StealClient::linkClosed);
    }

    @Override
    public void received(Link link, MessageBatch batch) {
        received(batch, message -> received(link, message));
    }

    /** Takes the grants and wins of a batch, which need no objects, and hands on each other message in its turn. */
    public void received(MessageBatch batch, Consumer<Message> others) {
        beginTurn();
        outbox.sections.unpack(batch, unpacked -> take(unpacked, others));
    }

    private void take(MessageBatch batch, Consumer<Message> others) {
        calls.received(batch, others);
        engine.dispatchEarly();
    }

    private void beginTurn() {
        if (!inTurn) {
            inTurn = true;
            outbox.now = loop.now();
        }
    }

    @Override
    public void received(Link link, Message message) {
        beginTurn();
        switch (message) {
            case KeyMessage about -> {
                if (!calls.received(about) && !engine.received(about) && about instanceof KeyMessage.Granted granted) {
                    outbox.send(new KeyMessage.Release(granted.key(), granted.crashes()), 0);
                }
            }
            case SectionMessage news -> outbox.received(news, calls::repeat);
            case WorkMessage.Tasks tasks -> ifOpen(tasks.run(), trader -> trader.take(Task.singles(tasks.tasks())));
            case WorkMessage.Scatter scatter ->
                ifOpen(scatter.run(), trader -> trader.run.tasks.addAll(scatter.tasks()));
            case WorkMessage.Give give -> ifOpen(give.run(), trader -> trader.give(give.count()));
            case WorkMessage.Runs open -> changeRuns(open.runs());
            case WorkMessage.Abstain order -> ifOpen(order.run(), trader -> trader.run.abstain(AFTER_CYCLE_NANOS));
            case WorkMessage.Unwanted news -> ifOpen(news.run(), trader -> trader.run.unwanted.received(news));
            case WorkMessage.Due news -> ifOpen(news.run(), trader -> trader.run.due.received(news));
            case WorkMessage.Running lost -> ifOpen(lost.run(), trader -> trader.run.lost.wereRunning(lost.tasks()));
            case WorkMessage.Ruling ruling -> calls.retries.received(ruling);
            case WorkMessage.Follow order -> stallReporter.follow(order);
            case WorkMessage.Awaited news -> holdUps.received(news);
            case WorkMessage.WhatWasRead question -> vainWaits.received(question);
            case WorkMessage.WasRead answer -> vainWaits.received(answer);
            case WorkMessage.Break order -> stalls.breakCycle(order);
            case WorkMessage.Deadlocked news -> engine.deadlocked(news.awaited());
            case NodeMessage.Poll poll -> {
                report(true, 0);
                outbox.send(new NodeMessage.Polled(poll.id()), 0);
            }
            case NodeMessage.Echo _ ->
                outbox.send(
                        new NodeMessage.Echoed(loop.lagNanos(), 0, 0), Math.min(outbox.lastPatience, LEISURE_NANOS));
            case NodeMessage.Copies news -> calls.retries.copies.heard(news.first());
            case NodeMessage.Retired _ -> engine.dropResults();
            case NodeMessage other -> uplink.received(link, other);
            default -> throw new IllegalArgumentException("A worker has no use for " + message.getClass());
        }
    }

    /** A message can outlive its run. */
    private void ifOpen(long run, Consumer<StealClient> action) {
        StealClient trader = runs.get(run);
        if (trader != null) {
            trader.wake();
            action.accept(trader);
        }
    }

    private void changeRuns(List<WorkMessage.OpenRun> open) {
        Map<String, WorkerBudget.User> users = new HashMap<>();
        Map<Long, StealClient> ended = runs;
        runs = new LinkedHashMap<>();
        for (WorkMessage.OpenRun each : open) {
            StealClient trader = ended.remove(each.run());
            if (trader == null) {
                trader = new StealClient(
                        new WorkerRun(each.run(), engine, calls, loans, outbox, budget), engine, outbox);
            }
            trader.run.deal.hasBacklog = each.backlog();
            trader.run.reviewDeal();
            trader.wake();
            trader.run.hasEnded = each.ended();
            trader.run.lane.drawOn(each.share());
            trader.run.budget.user = users.computeIfAbsent(each.share().user(), _ -> new WorkerBudget.User());
            trader.run.budget.user.weight = each.share().weight();
            trader.run.hurry.drawOn(allowances.computeIfAbsent(each.share().user(), _ -> Hurry.ofUser(engine.slots())));
            runs.put(each.run(), trader);
        }
        inTurnOrder.clear();
        inTurnOrder.addAll(runs.values());
        holdUps.runsAre(open);
        ended.values().forEach(trader -> trader.run.close());
    }

    @Override
    public long tick(long now) {
        outbox.now = now;
        inTurn = false;
        boolean plenty = false;
        for (StealClient trader : runs.values()) {
            if (!trader.run.isEmpty()) {
                trader.wake();
                busy.add(trader.run);
                trader.run.beginTurn();
                plenty |= trader.run.plenty || trader.run.hurry.isKeptPatient();
            }
        }
        outbox.busy = plenty;
        engine.catchUp(now);
        outbox.answers.renew(uplink.isBackedUp());
        budget.limit = engine.budget(budget.used);
        budget.divide(busy, now);
        busy.clear();
        loans.reclaim(engine.idleSlots());
        if (now >= reportAt) {
            reportAt = now + REPORT_NANOS;
            calls.retries.look(loans);
            calls.retries.copies.report(runs.values().stream().flatMap(trader -> trader.run.lane.onSlots().stream()));
            stallReporter.report(runs.values().stream().map(trader -> trader.run));
            holdUps.look();
            if (runs.size() > 1) {
                vainWaits.look();
            }
            report(false, LEISURE_NANOS);
        }
        if (audit.isDue(now) && calls.areFew()) {
            audit.check(runs.values().stream().map(client -> client.run).toList(), calls, budget, now);
        }
        inTurnOrder.sort(Comparator.comparingDouble(trader -> WorkerBudget.fullness(trader.run)));
        long pause = reportAt - now;
        boolean isRound = now >= roundAt || drain != null;
        roundAt = isRound ? now + StealClient.IDLE_NEWS_NANOS : roundAt;
        for (StealClient trader : inTurnOrder) {
            if (drain != null) {
                trader.withdraw();
            }
            pause = Math.min(pause, isRound || !trader.isResting() ? advance(trader) : roundAt - now);
        }
        stalls.takeOverForAlone();
        engine.dispatch();
        if (drain != null && !left) {
            pause = Math.min(pause, LEISURE_NANOS);
            drain.copyLongCalls(runs.values().stream().map(trader -> trader.run).toList(), outbox);
            leaveIfDone(drain, now);
        }
        return Math.min(Math.min(now + pause, outbox.sections.tick(now)), uplink.tick(now));
    }

    private void leaveIfDone(Drain drain, long now) {
        boolean empty = runs.values().stream().allMatch(trader -> trader.run.isEmpty());
        if (drain.isOver(now, uplink.isOpen(), empty)) {
            left = true;
            report(true, 0);
            outbox.send(new NodeMessage.Leaving(), 0);
            drain.then.run();
        }
    }

    /** Gives one run its turn. Returns how long it can do without another. */
    private long advance(StealClient trader) {
        WorkerRun run = trader.run;
        run.reviewDeal();
        boolean empty = run.isEmpty();
        if (!empty) {
            run.lost.search();
            run.measure();
            run.fill();
            run.due.look();
        } else {
            run.idleTimeWork.clear();
            run.forgetRows();
            run.due.forgetFrames();
        }
        run.announcer.look();
        run.unwanted.flush();
        boolean newsHeldBack = uplink.isOpen() && trader.update();
        if (!empty && !outbox.busy && run.window.patience == 0 && outbox.lastPatience > 0 && engine.idleSlots() > 0) {
            // The hub still thinks that this worker has time, and may be sitting on its answers.
            trader.tell(0);
        }
        if (newsHeldBack) {
            return StealClient.IDLE_NEWS_NANOS;
        }
        return empty ? Long.MAX_VALUE : Math.min(run.starter.pause(), run.lost.pause());
    }

    private NodeMessage.Report complete(NodeMessage.Report report) {
        return (drain == null ? report : report.withoutSlots())
                .wanting(runs.values().stream()
                        .filter(trader -> !trader.run.isEmpty())
                        .map(trader -> trader.run.fanOut.estimate(trader.run))
                        .toList());
    }

    private void report(boolean everything, long patience) {
        if (uplink.isOpen()) {
            engine.report(everything, calls.size(), message -> {
                uplink.send(message instanceof NodeMessage.Report report ? complete(report) : message, patience);
            });
        }
    }
}
