package dev.knotwork.coordinator.control;

import dev.knotwork.KnotworkException;
import dev.knotwork.coordinator.member.Appends;
import dev.knotwork.coordinator.member.ReclaimGracePeriod;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Alarm;
import dev.knotwork.protocol.NodeMessage.Blocked;
import dev.knotwork.protocol.NodeMessage.Builds;
import dev.knotwork.protocol.NodeMessage.Counted;
import dev.knotwork.protocol.NodeMessage.Holding;
import dev.knotwork.protocol.NodeMessage.HubReport;
import dev.knotwork.protocol.NodeMessage.Leaving;
import dev.knotwork.protocol.NodeMessage.Peers;
import dev.knotwork.protocol.NodeMessage.Polled;
import dev.knotwork.protocol.NodeMessage.Repeated;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.SetAside;
import dev.knotwork.protocol.NodeMessage.Survived;
import dev.knotwork.protocol.NodeMessage.Vacate;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.UserMessage;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Answers;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.Due;
import dev.knotwork.protocol.WorkMessage.Edge;
import dev.knotwork.protocol.WorkMessage.FailedHere;
import dev.knotwork.protocol.WorkMessage.Followed;
import dev.knotwork.protocol.WorkMessage.LockWait;
import dev.knotwork.protocol.WorkMessage.Scatter;
import dev.knotwork.protocol.WorkMessage.Stalled;
import dev.knotwork.protocol.WorkMessage.StillRunning;
import dev.knotwork.protocol.WorkMessage.SucceededElsewhere;
import dev.knotwork.protocol.WorkMessage.Tasks;
import dev.knotwork.protocol.WorkMessage.Unwanted;
import dev.knotwork.protocol.peer.Roster;
import dev.knotwork.protocol.relay.Polls;
import dev.knotwork.replication.Group;
import dev.knotwork.store.forget.Forgetting.Epochs;
import dev.knotwork.store.forget.Mending;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The control group for one term of leading. It hands each message to the part that it concerns. */
final class ControlLeader implements Endpoint {
    /** Every worker may ask what others have read, and all hear each question, so most are dropped. */
    private static final long QUESTION_NANOS = 250_000_000;

    /** Longer than a hub waits for its workers. */
    private static final long POLL_NANOS = 1_800_000_000;

    private final Loop loop;
    private final LedgerWriter writer;
    private final Fleet fleet;
    private final Triage triage;
    private final DeferredFailures failures;
    private final RunBook runs;
    private final Audit audit;
    private final Rights rights;
    private final Stalls stalls;
    private final Passes passes;
    final Mains mains;
    final BackupSchedules backups;
    private final Trails trails;
    private final Polls polls;
    private final Queries queries;
    private final ReclaimGracePeriod hearing;
    private final Ledger ledger;
    private final CensusTaker census;
    private final Hold hold;
    final ForgetJobs forgetJobs;
    private final UploadRoom uploads;
    private final Upgrade upgrade;
    private final Coordinators coordinators;
    private final Roster roster = new Roster();
    private final List<CompletableFuture<Boolean>> undecided = new ArrayList<>();

    /** When this turn of the loop began, or -1 between turns. It saves reading the clock for every answer. */
    private long turn = -1;

    private long nextQuestion;

    ControlLeader(
            Loop loop,
            ControlConfig config,
            Coordinators coordinators,
            Group group,
            Ledger ledger,
            ReclaimGracePeriod hearing) {
        this.loop = loop;
        this.writer = new LedgerWriter(new Appends(loop, group));
        SaltBook.noteIfNew(ledger, writer, loop.now());
        this.upgrade = new Upgrade(ledger, writer, loop.now());
        this.coordinators = coordinators;
        this.fleet = new Fleet(
                config.directory(), new LostWorkers(ledger.workers(), loop.now()), new LostHubs(ledger.hubs()), writer);
        this.stalls = new Stalls(fleet::tellAll);
        this.trails = new Trails(fleet::tellAll, fleet::workerCount);
        this.runs = new RunBook(ledger, writer, fleet, coordinators, config, loop.now());
        this.audit = new Audit(ledger.users, writer, config.clock());
        this.rights = new Rights(ledger.users, runs, writer, audit, fleet::tellAll);
        UserQueries users = new UserQueries(rights, audit, runs.weights, runs.usage);
        this.failures = new DeferredFailures(
                this::hasOtherWorker, (hub, failure) -> runs.failed(hub, failure, loop.now()), loop.now());
        Submissions submissions = new Submissions(ledger, writer);
        this.passes = new Passes(submissions, runs);
        this.mains = new Mains(submissions, runs, fleet, passes, config.clock());
        SubmittedViews views = new SubmittedViews(submissions, runs, config.clock());
        SubmitQueries submits = new SubmitQueries(submissions, mains, views, runs, coordinators, audit, config.clock());
        this.triage = new Triage(config.directory().stripes(), this::usualNanos, this::setAside, loop.now());
        this.polls = new Polls(
                () -> Stream.concat(fleet.links().stream(), coordinators.links().stream())
                        .toList(),
                POLL_NANOS);
        this.queries = new Queries(
                config.name(),
                runs,
                fleet,
                triage,
                coordinators,
                stalls,
                polls,
                ledger,
                writer,
                users,
                submits,
                upgrade,
                loop);
        this.hearing = hearing;
        this.uploads = new UploadRoom(coordinators, fleet);
        this.ledger = ledger;
        coordinators.keepNames(ledger.names(), name -> writer.writeLazily(name, loop.now()));
        this.census =
                new CensusTaker(ledger, writer, fleet, runs, submissions, loop.now() + FailureTimes.REPEAT_RUNS_NANOS);
        this.hold = new Hold(ledger, this::write, fleet::tellAll);
        this.backups = new BackupSchedules(ledger, this::write, loop.now());
        this.forgetJobs = new ForgetJobs(ledger, this::write);
        coordinators.compareWith(() -> new Epochs(ledger.epoch(), ledger.latestCensus()), hold);
    }

    /** Machines may have moved. */
    void learn(ControlConfig config) {
        fleet.plain = config.directory();
        triage.stripes = config.stripes();
    }

    CensusTaker census() {
        return census;
    }

    Mending.Cuts cuts() {
        return SaltBook.cuts(ledger);
    }

    Hold hold() {
        return hold;
    }

    long retentionSeconds() {
        return ledger.retentionSeconds();
    }

    int stripesInUse() {
        return ledger.stripesInUse();
    }

    /** Gives a function a new salt. It completes with why that cannot be, or with no text once it is durable. */
    CompletableFuture<String> drop(Given given, String function, long salt) {
        try {
            SaltBook.check(ledger, function);
        } catch (KnotworkException e) {
            return CompletableFuture.completedFuture(String.valueOf(e.getMessage()));
        }
        writer.write(audit.changes("drop", given), () -> {});
        return write(SaltBook.of(function, salt)).thenApply(_ -> "");
    }

    boolean hasHeardHubs() {
        return hearing.isOver();
    }

    /** Has a node emptied, or takes that back. It completes with why that cannot be, or with no text. */
    CompletableFuture<String> vacate(Given given, Vacate order) {
        String refusal = fleet.whyNot(order);
        if (!refusal.isEmpty()) {
            return CompletableFuture.completedFuture(refusal);
        }
        return record("drain", given).thenApply(_ -> {
            fleet.vacate(order);
            return "";
        });
    }

    /** See {@link Upgrade#finish}. */
    CompletableFuture<Upgrade.Outcome> finishUpgrade(Given given, List<Status.Node> commands) {
        CompletableFuture<Boolean> polled = new CompletableFuture<>();
        undecided.add(polled);
        polls.then(() -> polled.complete(true));
        return polled.thenCompose(_ -> upgrade.finish(coordinators.coordinators(), commands, level -> {
            writer.write(audit.changes(Upgrade.FINALIZE, given), () -> {});
            return write(level);
        }));
    }

    /** Puts an order on the audit record, ahead of whatever is written next. */
    CompletableFuture<Boolean> record(String action, Given given) {
        return write(audit.changes(action, given));
    }

    CompletableFuture<Boolean> retain(Given given, long seconds) {
        writer.write(audit.changes("retain", given), () -> {});
        return write(new Change.Retention(seconds));
    }

    private void setAside(SetAside ruling) {
        runs.firstCopies.expect(ruling, loop.now());
        fleet.tellAll(ruling);
    }

    private boolean hasOtherWorker(FailedHere failure) {
        Run run = runs.find(failure.run());
        return run != null
                && fleet.places(run.jdk).anyMatch(place -> !place.worker().equals(failure.worker()));
    }

    private OptionalLong usualNanos(long id, String function, String worker) {
        Run run = runs.find(id);
        return run == null ? OptionalLong.empty() : run.tally.usualNanos(function, worker);
    }

    /** Completes once the change is durable, and fails if the lead is lost first. */
    CompletableFuture<Boolean> write(Change change) {
        return write(List.of(change));
    }

    private CompletableFuture<Boolean> write(List<Change> changes) {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        undecided.add(durable);
        writer.write(changes, () -> {
            durable.complete(true);
            undecided.removeIf(CompletableFuture::isDone);
        });
        return durable;
    }

    /** The lead is lost, so whoever waits for this leader should ask the next. */
    void abandon() {
        census.abandon();
        undecided.forEach(write -> write.completeExceptionally(new IOException("the control leader has changed")));
    }

    @Override
    public void opened(Link hub) {
        hearing.greeted(hub);
        fleet.opened(hub);
        upgrade.opened(hub);
        triage.opened(hub);
        hub.send(rights.revoked(), 0);
        runs.opened(hub);
        uploads.opened(hub);
        hold.opened(hub);
        census.hubOpened();
    }

    @Override
    public void received(Link link, Message message) {
        if (turn < 0) {
            turn = loop.now();
        }
        long now = turn;
        if (hold.refuses(link, message)) {
            return;
        }
        switch (message) {
            case Answer answer -> received(link, new Answers(answer.run(), List.of(answer)));
            case Answers block -> {
                census.passing(block.answers());
                runs.answer(block, now);
            }
            case Demand demand -> runs.withDealer(demand.run(), dealer -> dealer.demand(link, demand, now));
            case Tasks tasks -> runs.withDealer(tasks.run(), dealer -> dealer.given(link, tasks.tasks(), now));
            case WorkMessage.Dealt held -> runs.inherit(held, link);
            case FailedHere failed -> failures.received(link, failed, now);
            case SucceededElsewhere news -> runs.succeededElsewhere(news);
            case Scatter scatter -> runs.scatter(scatter);
            case Unwanted _, Due _, WorkMessage.WasRead _ -> fleet.tellAll(message);
            case WorkMessage.WhatWasRead question -> {
                if (question.hops() > 0 || now >= nextQuestion) {
                    nextQuestion = now + QUESTION_NANOS;
                    fleet.tellAll(question);
                }
            }
            case UserMessage.From from
            when passes.decide(from.caller(), from.message().run()) ->
                passes.received(link, from.caller(), from.message(), now);
            case WorkMessage.Awaited calls when runs.shares.searchesFor(calls.run(), now) -> fleet.tellAll(calls);
            case WorkMessage.HeldUp news -> runs.shares.heldUp(news, now);
            case UserMessage.From from -> rights.received(link, from.caller(), from.message(), now);
            case RunMessage run -> runs.received(link, run, now);
            case Stalled(List<Edge> edges) -> {
                edges.forEach(edge -> stalls.add(link, edge, now));
                trails.begin(edges);
            }
            case Followed(List<Edge> edges) -> {
                edges.forEach(edge -> stalls.add(link, edge, now));
                trails.extend(edges);
            }
            case LockWait wait -> {
                stalls.add(link, wait, now);
                wait.awaited().forEach(trails::followNext);
            }
            case Report report -> {
                fleet.reported(report, now);
                triage.reported(report, now);
                runs.tally(report);
            }
            case HubReport report -> {
                fleet.reported(link, report);
                triage.reported(report, now);
            }
            case SetAside earlier -> {
                runs.firstCopies.expect(earlier, now);
                triage.inherit(link, earlier, now);
            }
            case StillRunning news -> runs.firstCopies.heard(news, now);
            case Builds builds -> upgrade.heard(link, builds);
            case Leaving _ -> fleet.leaving(link);
            case Blocked news -> fleet.reported(link, news);
            case Alarm alarm -> fleet.tellAll(alarm);
            case Peers peers -> roster.heard(link, peers);
            case Survived _ -> {
                fleet.survived();
                failures.survived();
            }
            case Repeated _ -> hearing.heard(link);
            case Polled polled -> polls.polled(link, polled.id());
            case Holding holding -> census.received(holding);
            case Counted counted -> census.received(link, counted, now);
            case UserMessage.Asked asked -> queries.answer(link, passes.standIn(asked.caller()), asked.query());
            default -> {}
        }
    }

    @Override
    public void closed(Link link, String reason) {
        hearing.lost(link);
        fleet.closed(link, reason);
        if (FailureTimes.isQuiet(link)) {
            fleet.tellAll(new Alarm());
        }
        runs.closed(link, loop.now());
        failures.closed(link);
        roster.closed(link);
        upgrade.closed(link);
        census.hubClosed(loop.now());
        polls.closed(link);
    }

    void shardReported() {
        uploads.review(loop.now());
    }

    void shardClosed(Link link) {
        polls.closed(link);
    }

    @Override
    public long tick(long now) {
        turn = -1;
        long next = Math.min(census.tick(now), writer.tick(now));
        next = Math.min(next, hearing.tick(now));
        if (!hearing.isOver()) {
            return next;
        }
        failures.tick(now);
        runs.firstCopies.tick(now, fleet::hasWorker);
        next = Math.min(next, triage.tick(now));
        next = hold.isOn() ? next : Math.min(next, runs.tick(now));
        next = Math.min(next, fleet.tick(now, runs.isWorking(), triage::isSetAside));
        next = Math.min(next, roster.tick(now, roster::tellMembers));
        next = Math.min(next, queries.tick(now));
        next = hold.isOn() ? next : Math.min(next, mains.tick(now));
        next = Math.min(next, trails.tick(now));
        return Math.min(next, Math.min(stalls.tick(now), polls.tick(now)));
    }
}
