package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.Usage;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.RunMessage.Accepted;
import dev.knotwork.protocol.RunMessage.Age;
import dev.knotwork.protocol.RunMessage.Cancel;
import dev.knotwork.protocol.RunMessage.Checkpoint;
import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.protocol.RunMessage.Expect;
import dev.knotwork.protocol.RunMessage.Goodbye;
import dev.knotwork.protocol.RunMessage.Open;
import dev.knotwork.protocol.RunMessage.Printed;
import dev.knotwork.protocol.RunMessage.Refused;
import dev.knotwork.protocol.RunMessage.Settled;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.RunMessage.Unlinked;
import dev.knotwork.protocol.RunMessage.Urge;
import dev.knotwork.protocol.RunMessage.Withdraw;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Answers;
import dev.knotwork.protocol.WorkMessage.Dealt;
import dev.knotwork.protocol.WorkMessage.Due;
import dev.knotwork.protocol.WorkMessage.FailedHere;
import dev.knotwork.protocol.WorkMessage.OpenRun;
import dev.knotwork.protocol.WorkMessage.RetryOn;
import dev.knotwork.protocol.WorkMessage.Ruling;
import dev.knotwork.protocol.WorkMessage.Runs;
import dev.knotwork.protocol.WorkMessage.Scatter;
import dev.knotwork.protocol.WorkMessage.SucceededElsewhere;
import dev.knotwork.protocol.WorkMessage.Unwanted;
import dev.knotwork.protocol.relay.PeerLiveness;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.LocalFailure;
import dev.knotwork.values.call.Outcomes;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The control leader's runs, open and ended. It takes their jobs from acceptance to the last answer. */
final class RunBook {
    /** How long a run stays open without a client or a job, for its client to come back and last reports to come in. */
    static final long LINGER_NANOS = 5_000_000_000L;

    private static final int MAX_OPEN = 2048;

    /** So many more may be open, for users who have few. */
    private static final int SPARE_OPEN = 256;

    private static final int MAX_NAME_CHARS = 200;

    private static final byte[] WITHDRAWN = Outcomes.failure("The call was withdrawn.");

    final FirstCopies firstCopies = new FirstCopies();
    final CallMeter meter = new CallMeter();
    final Weights weights;
    final Shares shares;
    final UsageBook usage;

    private final Ledger ledger;
    private final LedgerWriter writer;
    private final RunRecorder recorder;
    private final InstantSource clock;
    private final Fleet fleet;
    private final Coordinators coordinators;
    private final long memoryBytes;
    private final Backlog backlog = new Backlog();
    private final JobAdmission admission;
    private final Outbox.Room room;
    private final PeerLiveness peers =
            new PeerLiveness(() -> eachDealer(Dealer::reconsider), hub -> eachDealer(dealer -> dealer.recall(hub)));
    private final Map<Long, Run> open = new LinkedHashMap<>();
    private final SequencedMap<Long, Run> ended = new LinkedHashMap<>();

    /** What the hubs were last told, or null if they must be told again. */
    private @Nullable Runs announced;

    RunBook(
            Ledger ledger,
            LedgerWriter writer,
            Fleet fleet,
            Coordinators coordinators,
            ControlConfig config,
            long now) {
        this.weights = new Weights(ledger.users, writer);
        this.shares = new Shares(weights, open, fleet);
        this.usage = new UsageBook(ledger.users, config.clock());
        this.recorder = new RunRecorder(writer, usage);
        this.clock = config.clock();
        this.ledger = ledger;
        this.writer = writer;
        this.fleet = fleet;
        this.coordinators = coordinators;
        this.memoryBytes = config.memoryBytes();
        this.admission = new JobAdmission(backlog, memoryBytes);
        this.room = new Outbox.Room(memoryBytes / 2);
        for (Change change : ledger.contents()) {
            if (change instanceof Change.Header header) {
                ended.put(header.run(), new Run(header, backlog, room, now));
            } else if (change instanceof Change.Details details) {
                Run run = Objects.requireNonNull(find(details.run()));
                run.restore(RunDetails.of(details, run.isCancelled()), now);
            } else if (change instanceof Change.Part part) {
                Objects.requireNonNull(find(part.run())).restore(part);
            } else if (change instanceof Change.Added added) {
                Run run = Objects.requireNonNull(find(added.run()));
                Job job = new Job(added);
                reopen(run);
                run.add(job);
                job.takenAt = now;
                job.durable = true;
                run.start(job);
            }
        }
        all().forEach(run -> recorder.inherit(run, now));
        open.values().forEach(run -> withDealer(run.id, dealer -> dealer.inherit(() -> fleet.slots(run.jdk))));
    }

    @Nullable
    Run find(long id) {
        Run run = open.get(id);
        return run != null ? run : ended.get(id);
    }

    /** A run with no calls, which is not kept. */
    Run blank(long id, long now) {
        return new Run(new Change.Header(id, "", "", 0, -1, false, 0, 0), backlog, room, now);
    }

    /** Every run that is remembered, ended ones first. */
    Stream<Run> all() {
        return Stream.concat(ended.values().stream(), open.values().stream());
    }

    /** Whether any call is unfinished. */
    boolean isWorking() {
        return backlog.calls() > 0;
    }

    /** Adds the code and the content that the accepted calls name. */
    void addNamesInJobs(Set<Key> names) {
        open.values().forEach(run -> run.jobs.values().forEach(job -> job.addNames(names)));
    }

    void opened(Link hub) {
        peers.opened(hub);
        if (announced != null) {
            hub.send(announced, 0);
        }
    }

    void closed(Link hub, long now) {
        peers.closed(hub);
        all().forEach(run -> run.lose(hub, true, now));
        eachDealer(dealer -> dealer.closed(hub));
    }

    void received(Link hub, RunMessage message, long now) {
        Run run = find(message.run());
        if (run != null) {
            recorder.watch(run);
        }
        switch (message) {
            case Open request -> open(hub, request, run, now);
            case Submit submit -> submit(hub, submit, run, now);
            case Expect expect when run != null -> run.expected = expect.calls();
            case Age age when run != null -> run.aged(age.nanos(), now);
            case Withdraw withdraw when run != null -> withdraw(run, withdraw.tickets(), now);
            case RunMessage.WithdrawJobs all when run != null -> all.jobs().forEach(job -> withdrawJob(run, job, now));
            case Urge urge when run != null && run.urge(urge.ticket(), now) -> tellDue(run, urge.ticket());
            case RunMessage.Reached reached when run != null -> run.reach(reached, now);
            case Unlinked unlinked when run != null -> run.lose(hub, unlinked.silent(), now);
            case Goodbye goodbye when run != null -> leave(hub, run, goodbye, now);
            case Settled settled when run != null -> run.settled = settled;
            case Checkpoint checkpoint when run != null -> run.outbox.read(checkpoint.bytes());
            case Cancel unused when run != null -> cancel(run, now, () -> {});
            case RunMessage.Stored stored when run != null -> run.tally.addContent(stored.bytes());
            case Printed printed when run != null -> run.tally.print(printed.text());
            case RunMessage.Timed timed
            when run != null -> run.tally.profiler.add(timed, run.age(now), fleet.slots(run.jdk));
            default -> {}
        }
    }

    void answer(Answer answer, long now) {
        answer(new Answers(answer.run(), List.of(answer)), now);
    }

    void answer(Answers block, long now) {
        Run run = open.get(block.run());
        if (run == null) {
            return;
        }
        for (Answer answer : block.answers()) {
            if (run.outbox.isFull()) {
                run.postpone(answer.ticket());
                continue;
            }
            run.noteOutcome(answer);
            if (!run.localFailures.isEmpty()) {
                run.localFailures.answered(answer.ticket().key(run.id), !Outcomes.isFailure(answer.outcome()));
            }
            answer(run, answer, now);
        }
    }

    /** Has another worker try a call, or lets its failure stand. */
    void failed(Link hub, FailedHere failed, long now) {
        Run run = open.get(failed.run());
        if (run == null) {
            return;
        }
        if (failed.task().isEmpty()) {
            hub.send(new Ruling(failed.worker(), failed.key(), wouldStand(run, failed), List.of()), 0);
            return;
        }
        Task task = failed.task().getFirst();
        Ticket ticket = task.ticket();
        if ((ticket != null && !run.awaits(task)) || firstCopies.withholds(failed)) {
            return;
        }
        var decision = LocalFailure.is(failed.failure())
                ? run.localFailures.failed(failed.key(), failed.worker(), fleet.places(run.jdk))
                : new LocalFailures.Decision(List.of(), Optional.empty());
        Fleet.Place next = decision.next().orElse(null);
        if (next == null) {
            firstCopies.afterOthers(failed, now, then -> {
                if (ticket == null) {
                    hub.send(new Ruling(failed.worker(), failed.key(), true, decision.tried()), 0);
                } else {
                    answer(new Answer(run.id, ticket, LocalFailure.naming(decision.tried(), failed.failure())), then);
                }
            });
            return;
        }
        if (ticket == null) {
            hub.send(new Ruling(failed.worker(), failed.key(), false, decision.tried()), 0);
        } else {
            withDealer(run.id, dealer -> dealer.assigned(task, next.hub()));
        }
        // At rank 0 a top-level call begins at once, so that the worker that failed it cannot steal it.
        Task again = task.after(Loss.NO_DEATH, ticket == null ? 1 : 0);
        next.hub().send(new RetryOn(run.id, next.worker(), List.of(again)), 0);
    }

    private boolean wouldStand(Run run, FailedHere failed) {
        return !firstCopies.wouldWithhold(failed)
                && (!LocalFailure.is(failed.failure())
                        || run.localFailures
                                .nextAfter(failed.key(), failed.worker(), fleet.places(run.jdk))
                                .isEmpty());
    }

    void succeededElsewhere(SucceededElsewhere news) {
        Run run = open.get(news.run());
        if (run != null) {
            run.localFailures.succeededElsewhere(news.key(), news.worker());
        }
    }

    private List<String> barred(Run run) {
        return run.localFailures.barred(() -> fleet.places(run.jdk));
    }

    private void answer(Run run, Answer answer, long now) {
        long accepted = run.accepted();
        long unanswered = backlog.calls();
        Job job = run.jobs.get(answer.ticket().job());
        if (run.answer(answer, now)) {
            recordEnd(run, answer.ticket().job(), accepted, now);
        }
        if (job != null && backlog.calls() < unanswered && answer.outcome() != WITHDRAWN) {
            meter.answered(answer.outcome(), now - job.takenAt);
        }
    }

    private void recordEnd(Run run, long job, long acceptedBefore, long now) {
        if (run.accepted() != acceptedBefore) {
            writer.writeLazily(run.header(), now);
        }
        run.returns.record(run.id).ifPresent(part -> writer.writeLazily(part, now));
        writer.writeLazily(new Change.Finished(run.id, job), now);
    }

    private void withdrawJob(Run run, long id, long now) {
        Job job = run.jobs.get(id);
        if (job != null && !job.durable) {
            job.isWithdrawn = true;
        } else if (job != null) {
            long accepted = run.accepted();
            List<Ticket> dealt = run.withdraw(job);
            recordEnd(run, id, accepted, now);
            if (!dealt.isEmpty()) {
                fleet.tellAll(new Unwanted(run.id, dealt, List.of()));
            }
        }
    }

    private void withdraw(Run run, List<Ticket> tickets, long now) {
        for (Ticket ticket : tickets) {
            Job job = run.jobs.get(ticket.job());
            if (job != null && !job.durable) {
                job.withdrawn.add(ticket);
            } else {
                run.noteWithdrawal(ticket);
                answer(run, new Answer(run.id, ticket, WITHDRAWN), now);
            }
        }
        if (!tickets.isEmpty()) {
            fleet.tellAll(new Unwanted(run.id, tickets, List.of()));
        }
    }

    private void giveUp(Run run, List<Ticket> unreachable, long now) {
        if (!unreachable.isEmpty()) {
            run.log(unreachable.size()
                    + " calls are withdrawn. Each had to wait for its turn, which came after a call that"
                    + " failed, or after code of the client, which has gone. Run the program again to make them.");
        }
        for (Ticket ticket : unreachable) {
            run.noteWithdrawal(ticket);
            answer(run, new Answer(run.id, ticket, WITHDRAWN), now);
        }
    }

    private void tellDue(Run run, Ticket ticket) {
        fleet.tellAll(new Due(run.id, List.of(ticket), List.of()));
    }

    /** Acts on a run's dealer, if the run is open. */
    void withDealer(long id, Consumer<Dealer> action) {
        Run run = open.get(id);
        if (run != null && run.dealer != null) {
            action.accept(run.dealer);
        }
    }

    void inherit(Dealt held, Link hub) {
        Run run = open.get(held.run());
        if (run != null) {
            run.inherit(held, hub);
        }
    }

    void scatter(Scatter scatter) {
        Run run = open.get(scatter.run());
        if (run != null) {
            fleet.scatter(scatter, run.jdk);
        }
    }

    void tally(Report report) {
        for (Usage usage : report.usage()) {
            Run run = find(usage.run());
            if (run != null) {
                run.tally.add(report, usage);
                recorder.watch(run);
            }
        }
    }

    /** Drops a run's jobs, and runs an action once that is durable. */
    void cancel(Run run, long now, Runnable then) {
        run.cancel();
        end(run);
        recorder.write(run, now, () -> {});
        writer.write(List.of(new Change.Cancelled(run.id)), () -> {
            run.tell(new Cancel(run.id));
            then.run();
        });
    }

    private void leave(Link hub, Run run, Goodbye goodbye, long now) {
        run.endAs(goodbye.ending());
        run.contained = Math.max(run.contained, goodbye.contained());
        if (goodbye.dropsCalls() || goodbye.ending() == Ending.CANCELLED) {
            run.dropCalls();
            end(run);
        }
        recorder.write(run, now, () -> hub.send(goodbye, 0));
    }

    /** Deals, ends the runs that are over, and tells the hubs which are open. Returns when to call it again. */
    long tick(long now) {
        if (announced == null) {
            announce(now);
        }
        shares.tick(now);
        long next = peers.tick(now);
        for (Run run : List.copyOf(open.values())) {
            giveUp(run, run.dealStopped(now), now);
            run.tick(now);
            if (run.idleNanos(now) >= LINGER_NANOS) {
                end(run);
            }
            if (run.dealer != null) {
                next = run.outbox.isBehind() ? next : Math.min(next, run.dealer.tick(now));
                run.due(now).ifPresent(ticket -> tellDue(run, ticket));
                failIfNoWorkerSuits(run, now);
                next = Math.min(
                        next, run.allowed.tick(() -> admission.allowance(run.id, run.backlog, loadOf(run), now), now));
            }
            run.outbox.flush();
        }
        recorder.tick(now);
        announce(now);
        return next;
    }

    private JobAdmission.Load loadOf(Run run) {
        var dealt = open.values().stream().mapToLong(Run::dealt).summaryStatistics();
        return new JobAdmission.Load(
                fleet.slots(), fleet.isBusy(), shares.standing(run), run.dealt(), dealt, coordinators.lowDisk());
    }

    private void failIfNoWorkerSuits(Run run, long now) {
        run.missingJdk
                .check(run.jdk, run.isWaiting() && !run.outbox.isFull(), fleet, run::log, now)
                .map(Outcomes::failure)
                .ifPresent(failure -> run.unanswered()
                        .takeWhile(_ -> !run.outbox.isFull())
                        .forEach(ticket -> answer(new Answer(run.id, ticket, failure), now)));
    }

    private void eachDealer(Consumer<Dealer> action) {
        open.keySet().forEach(id -> withDealer(id, action));
    }

    private void announce(long now) {
        List<OpenRun> runs = new ArrayList<>(open.size());
        open.forEach((id, run) -> runs.add(new OpenRun(
                id,
                run.dealer != null && run.dealer.hasBacklog(now),
                run.jdk,
                barred(run),
                run.share,
                run.ending() != null && !run.isActive())));
        if (announced == null || !announced.runs().equals(runs)) {
            announced = new Runs(runs);
            fleet.tellAll(announced);
        }
    }

    private void open(Link hub, Open request, @Nullable Run known, long now) {
        boolean cancelled = ledger.wasCancelled(request.run());
        Change.Header header = new Change.Header(
                request.run(), shorten(request.name()), shorten(request.user()), 0, -1, cancelled, 0, 0);
        Run run = known != null ? known : new Run(header, backlog, room, now);
        run.jdk = shorten(request.jdk());
        run.begin(clock.millis());
        run.clientHubs.add(hub);
        recorder.watch(run);
        recorder.writeIfDue(run, now);
        hub.send(new RunMessage.Opened(run.id), 0);
        run.outbox.relinked();
        if (run.isCancelled()) {
            run.tell(new Cancel(run.id));
            end(run);
        } else if (run.dealer == null && !admit(run)) {
            end(run);
        }
    }

    private void submit(Link hub, Submit submit, @Nullable Run run, long now) {
        if (run != null ? run.isCancelled() : ledger.wasCancelled(submit.run())) {
            hub.send(new Cancel(submit.run()), 0);
            return;
        }
        if (run == null || (run.dealer == null && !admit(run))) {
            meter.refused(Task.count(submit.tasks()));
            hub.send(new Refused(submit.run(), submit.job(), "the cluster has " + open.size() + " open runs"), 0);
            return;
        }
        run.clientHubs.add(hub);
        Job known = run.jobs.get(submit.job());
        if (known == null && !submit.tasks().isEmpty()) {
            accept(run, submit, now).ifPresent(reason -> run.tell(new Refused(run.id, submit.job(), reason)));
        } else if (known == null || known.durable) {
            run.tell(new Accepted(run.id, submit.job()));
            if (known != null) {
                run.repeat(known);
            }
        }
    }

    /** Takes in a job that is not under way, or returns why not. */
    private Optional<String> accept(Run run, Submit submit, long now) {
        Change.Added added =
                new Change.Added(run.id, submit.job(), PackedTasks.encode(submit.tasks(), submit.places()));
        if (submit.tasks().size() > Submit.MAX_TASKS
                || Task.count(submit.tasks()) > Submit.MAX_CALLS
                || added.size() + run.header().size() > Change.MAX_BYTES) {
            return Optional.of("a job may have at most " + Submit.MAX_TASKS + " tasks, " + Submit.MAX_CALLS
                    + " calls and " + Submit.MAX_BYTES + " bytes");
        }
        Job job = new Job(added);
        if (!submit.accepted() || !admission.hasRoom()) {
            JobAdmission.Load load = loadOf(run);
            Optional<String> refusal = admission.refusal(run.backlog, job, load, now);
            if (refusal.isPresent()) {
                meter.refused(job.size());
                return refusal;
            }
            run.allowed.tell(admission.allowance(run.id, run.backlog, load, now), now);
        }
        job.takenAt = now;
        run.count(job, submit.accepted());
        run.add(job);
        run.repeat(job);
        writer.write(List.of(run.header(), added), () -> {
            job.durable = true;
            if (!run.isCancelled()) {
                run.tell(new Accepted(run.id, job.id));
                run.start(job);
                withdraw(run, job.withdrawn, now);
                if (job.isWithdrawn) {
                    withdrawJob(run, job.id, now);
                }
            }
        });
        // Somebody waits for a single call. If it is lost unaccepted, it has only saved some results.
        if (submit.opensNoDoor() && job.size() == 1) {
            run.start(job);
        }
        return Optional.empty();
    }

    /** Opens a run if there is room for one more. */
    private boolean admit(Run run) {
        if (open.size() < MAX_OPEN || (open.size() < MAX_OPEN + SPARE_OPEN && shares.hasFewRuns(run.user()))) {
            reopen(run);
        }
        return run.dealer != null;
    }

    private void reopen(Run run) {
        if (run.dealer == null) {
            run.dealer = new Dealer(run.id, run::awaited, peers::isLate, hub -> fleet.slotsOf(hub, run.jdk));
            ended.remove(run.id);
            open.put(run.id, run);
            shares.assign(run);
            announced = null;
        }
    }

    private void end(Run run) {
        run.dealer = null;
        open.remove(run.id);
        ended.putLast(run.id, run);
        long bytes = ended.values().stream().mapToLong(old -> old.tally.bytes()).sum();
        while (ended.size() > Ledger.HISTORY || (bytes > memoryBytes / 4 && ended.size() > 1)) {
            bytes -= ended.pollFirstEntry().getValue().tally.bytes();
        }
    }

    private static String shorten(String name) {
        return name.substring(0, Math.min(name.length(), MAX_NAME_CHARS));
    }
}
