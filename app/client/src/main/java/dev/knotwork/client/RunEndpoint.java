package dev.knotwork.client;

import dev.knotwork.BusyException;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.AnswerDates;
import dev.knotwork.code.inputs.Footnote;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.CensusResponder;
import dev.knotwork.protocol.Chunks;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.Strangers;
import dev.knotwork.protocol.SubmittedRun;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.protocol.UserMessage;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of the protocol, for one run: it passes each message and tick to the part that it concerns. Only
 * methods that say so may be called off the loop's thread.
 */
public final class RunEndpoint implements Endpoint {
    static final String CLOSED = "The connection to the cluster has been closed.";

    private static final String OUTDATED = "This connection was lost for so long that its run ended, and meanwhile"
            + " the cluster freed code and Refs that it may name. Connect again, and repeat its calls.";
    private static final long SECOND = 1_000_000_000;

    /** How long a request waits when the control leader says nothing at all. It covers several elections. */
    static final long GIVE_UP_NANOS = 12 * SECOND;

    private static final long CONNECT_NANOS = 2 * SECOND;
    private static final long BUSY_NOTICE_NANOS = 10 * SECOND;
    private static final long SWEEP_NANOS = SECOND / 4;

    private final Loop loop;
    private final List<Address> seeds;
    private final long run;
    private final Consumer<String> notices;
    final ContainedFailures contained = new ContainedFailures();
    final FreedAnswers freed;
    private final Uplink uplink;
    private final Chunks chunks;
    private final CensusResponder census;
    private final Announcement announcement;
    private final Jobs jobs;
    private final Arrivals arrivals;
    private final Withdrawals withdrawals;
    private final RunProgress progress = new RunProgress();
    private final SendWindow window = new SendWindow();
    private final Set<CallStream> patientStreams = ConcurrentHashMap.newKeySet();
    private final Transfers transfers;
    private final Questions questions;
    private final AtomicLong retirements = new AtomicLong();
    private final Outage outage;
    private final CompletableFuture<@Nullable Void> connected = new CompletableFuture<>();
    private final CompletableFuture<@Nullable Void> left = new CompletableFuture<>();
    private final long startedAt;

    /** A submitted run has been accepted as a whole, so it gives nothing up in an outage. */
    private final boolean isSubmitted;

    private NodeMessage.@Nullable Directory directory;
    private int failedLinks;
    private long nextSweep;
    private long nextBusyNotice;
    private long shardHeardAt;
    private boolean isCancelled;
    private long leftAt;
    private volatile String whyClosed = CLOSED;

    /** How long a goodbye is repeated, from when it was said or an outage began. */
    private long goodbyeNanos;

    /** @param notices takes lines for the user, on the loop's thread */
    public RunEndpoint(Loop loop, List<Address> seeds, RunMessage.Open open, Consumer<String> notices) {
        this.loop = loop;
        this.seeds = seeds;
        this.run = open.run();
        this.notices = notices;
        uplink = new Uplink(loop, new Hello(Hello.Role.CLIENT, open.user(), Hello.HUB), seeds, run);
        chunks = new Chunks(loop, uplink);
        census = new CensusResponder(loop);
        announcement = new Announcement(loop, uplink, open);
        transfers = new Transfers(loop, chunks, announcement::request);
        questions = new Questions(uplink);
        freed = new FreedAnswers(
                retirements::get, reply -> askThroughOutage(SaltLease.QUERY, List.of(), reply), this::answer, notices);
        outage = new Outage(notices, progress);
        jobs = new Jobs(run);
        arrivals = new Arrivals(loop, jobs);
        withdrawals = new Withdrawals(run, uplink);
        startedAt = loop.now();
        isSubmitted = open.user().startsWith(SubmittedRun.PASS_PREFIX);
    }

    /** Any thread. */
    public void submit(TopLevelCall call) {
        call.release(arrivals::add);
    }

    /** Any thread. */
    void withdraw(TopLevelCall call) {
        withdrawals.add(call);
    }

    /** Any thread. */
    void submit(Span span) {
        arrivals.add(span);
    }

    /** Takes back the unanswered calls of spans, and drops their answers. Any thread. */
    void withdraw(List<Span> spans) {
        loop.execute(() -> {
            arrivals.handOver(loop.now());
            List<Long> sent = new ArrayList<>();
            for (Span span : spans) {
                if (jobs.remove(span)) {
                    sent.add(span.job);
                }
                span.discard();
                span.fail(new KnotworkException("The calls were withdrawn."));
            }
            withdrawals.sendJobs(sent);
        });
    }

    /** Any thread. */
    void urge(TopLevelCall call) {
        loop.execute(() -> {
            withdrawals.send();
            if (call.ticket != null && uplink.isOpen()) {
                uplink.send(new RunMessage.Urge(run, call.ticket), 0);
            }
        });
    }

    /** Any thread. */
    void reach(long map, long index) {
        loop.execute(() -> {
            if (uplink.isOpen()) {
                uplink.send(new RunMessage.Reached(run, map, index), 0);
            }
        });
    }

    /** Any thread. */
    CallStream stream(boolean patient) {
        CallStream stream = new CallStream(this, window, patient);
        if (patient) {
            patientStreams.add(stream);
        }
        return stream;
    }

    /** Any thread. */
    void ended(CallStream stream) {
        patientStreams.remove(stream);
    }

    /** Any thread. */
    Transfers chunks() {
        return transfers;
    }

    /** Completes at the first link, or fails once every address has been tried. Any thread. */
    CompletableFuture<?> connected() {
        return connected;
    }

    /** Any thread. */
    RunProgress progress() {
        return progress;
    }

    /** Any thread. */
    boolean hasUnanswered() {
        return progress.unanswered || !arrivals.isEmpty();
    }

    /** Completes at {@link #leave}. Any thread. */
    CompletableFuture<?> left() {
        return left;
    }

    /** Any thread. */
    void expect(long calls) {
        announcement.expect(calls);
    }

    /** @param patient it waits out an outage while a stream that does so is under way */
    void ask(String verb, List<String> arguments, boolean patient, CompletableFuture<String> reply) {
        questions.ask(verb, arguments, patient, reply, loop.now());
    }

    void askThroughOutage(String verb, List<String> arguments, CompletableFuture<String> reply) {
        questions.askEndlessly(verb, arguments, reply, loop.now());
    }

    /** Opens the run without waiting for its first call. Any thread. */
    void announce() {
        var _ = announcement.request();
    }

    /** See {@link Session#retirements}. Any thread. */
    long retirements() {
        return retirements.get();
    }

    void cancel(CompletableFuture<String> reply) {
        cancelled();
        if (announcement.isMade()) {
            ask("cancel", List.of(id()), false, reply);
        } else {
            reply.complete("");
        }
    }

    /** Any thread. */
    String id() {
        return HexFormat.of().toHexDigits(run);
    }

    /** The loop has stopped, so nothing can be sent, and nobody may be left waiting for it. */
    void abort(Throwable failure) {
        arrivals.end(new KnotworkException("The client has failed: " + failure, failure));
        connected.completeExceptionally(failure);
        announcement.close(false);
        stop();
    }

    /**
     * Fails whatever still waits, and says goodbye. Unless they are dropped, the cluster finishes the calls that it has
     * accepted, but for those that were sent early.
     */
    void leave(RunMessage.Ending ending, boolean dropsCalls, long patienceNanos) {
        if (left.isDone()) {
            return;
        }
        leftAt = loop.now();
        goodbyeNanos = patienceNanos;
        jobs.sent().filter(call -> call.isEarly).forEach(withdrawals::add);
        withdrawals.send();
        announcement.sayGoodbye(isCancelled ? RunMessage.Ending.CANCELLED : ending, dropsCalls, contained.count());
        stop();
    }

    /** See {@link Announcement#parted}. Any thread. */
    CompletableFuture<Boolean> parted() {
        return announcement.parted();
    }

    private void stop() {
        arrivals.end(new KnotworkException(
                CLOSED + " Accepted calls still finish, and making them again fetches the results."));
        questions.failAskedBy(Long.MAX_VALUE, false, CLOSED);
        transfers.close(CLOSED + " Read a Ref that a call returned before closing it.");
        census.stop();
        left.complete(null);
    }

    @Override
    public void opened(Link link) {
        uplink.opened();
        retirements.incrementAndGet();
        outage.linked();
        chunks.repeat();
        connected.complete(null);
        repeat();
    }

    @Override
    public void closed(Link closed, String reason) {
        uplink.closed();
        census.stop();
        outage.lost(reason, loop.now());
        boolean hopeless = reason.startsWith(Link.REFUSED)
                || (loop.now() - startedAt >= CONNECT_NANOS && !AssignedRun.isHostedBy(seeds));
        if (++failedLinks >= seeds.size() && hopeless) {
            connected.completeExceptionally(new KnotworkException(reason));
        }
    }

    @Override
    public void received(Link from, Message message) {
        census.received(message);
        // Until now the client has relied on nothing that the cluster holds, so it loses nothing by a new epoch.
        if (message instanceof KeyMessage.Saved
                || message instanceof RunMessage.Accepted
                || message instanceof WorkMessage.Answer) {
            uplink.bindToEpoch();
        }
        switch (message) {
            case NodeMessage.Census round -> {
                census.answer(from, round, jobs.isEmpty());
                uplink.received(from, round);
            }
            case WorkMessage.Answer answer when answer.run() == run -> freed.received(List.of(answer));
            case WorkMessage.Answers block when block.run() == run -> freed.received(block.answers());
            case KeyMessage about -> {
                shardHeardAt = loop.now();
                chunks.received(about);
            }
            case RunMessage about when about.run() == run -> received(about);
            case NodeMessage.Directory theirs -> meet(from, theirs);
            case NodeMessage.NoRoom refusal -> noRoom(refusal);
            case NodeMessage.Outdated _ -> shutOut(OUTDATED);
            case UserMessage.Denied denied -> shutOut(denied.reason());
            case NodeMessage.NoShardLeader _ -> outage.noShardLeader(loop.now());
            case NodeMessage.AfterLoss _ -> outage.mending(loop.now());
            case NodeMessage.NoWorker _ when !jobs.isEmpty() -> outage.noWorker(loop.now());
            case NodeMessage.Retired _ -> retirements.incrementAndGet();
            case NodeMessage.Reply reply -> {
                if (reply.ok()) {
                    outage.end();
                }
                questions.replied(reply);
            }
            case NodeMessage.NoLeader refusal -> questions.refused(refusal);
            case NodeMessage about -> uplink.received(from, about);
            default -> {}
        }
    }

    /** A client that has met its cluster, or runs on it, waits for that one to come back. */
    private void meet(Link hub, NodeMessage.Directory theirs) {
        String stranger = Strangers.refusal(theirs, directory, seeds).orElse(null);
        if (stranger == null) {
            directory = theirs;
            uplink.received(hub, theirs);
        } else if (directory == null && !isSubmitted) {
            shutOut(stranger);
        } else {
            hub.close();
        }
    }

    private void noRoom(NodeMessage.NoRoom refusal) {
        boolean busy = !refusal.shortage().isEmpty();
        if (busy && patientStreams.isEmpty() && !isSubmitted) {

            chunks.fail(refusal.chunk(), new BusyException("The cluster is busy: " + refusal.shortage() + "."));
            return;
        }
        shardHeardAt = loop.now();
        chunks.retryLater(refusal.chunk());
        if (busy) {
            noticeBusy(refusal.shortage());
        }
    }

    private void noticeBusy(String reason) {
        if (loop.now() >= nextBusyNotice) {
            nextBusyNotice = loop.now() + BUSY_NOTICE_NANOS;
            notices.accept("The cluster is busy: " + reason + ". Waiting to try again.");
        }
    }

    private void shutOut(String reason) {
        whyClosed = reason;
        arrivals.end(new KnotworkException(reason));
        questions.failAskedBy(Long.MAX_VALUE, false, reason);
        transfers.close(reason);
        announcement.close(false);
        stop();
    }

    /** Any thread. */
    String whyClosed() {
        return whyClosed;
    }

    private void received(RunMessage message) {
        switch (message) {
            case RunMessage.Opened _ -> {
                outage.end();
                announcement.confirmed();
            }
            case RunMessage.Accepted accepted -> {
                outage.heardLeader(loop.now());
                jobs.accepted(accepted.job());
            }
            case RunMessage.Refused refused -> {
                long now = loop.now();
                outage.heardLeader(now);
                if (jobs.refused(refused.job(), refused.reason(), now)) {
                    noticeBusy(refused.reason());
                }
            }
            case RunMessage.Allowance allowance -> window.allow(allowance.calls(), allowance.bytes());
            case RunMessage.Resync _ -> repeat();
            case RunMessage.Unavailable unavailable -> outage.begin(unavailable.reason(), loop.now());
            case RunMessage.Cancel _ -> cancelled();
            case RunMessage.Goodbye _ -> announcement.close(true);
            case RunMessage.Checkpoint checkpoint -> uplink.send(checkpoint, 0);
            default -> {}
        }
    }

    private void answer(List<WorkMessage.Answer> answers) {
        long now = loop.now();
        outage.heardLeader(now);
        Span latest = null;
        int count = 0;
        for (WorkMessage.Answer answer : answers) {
            AnswerDates dates = AnswerDates.in(answer.outcome());
            byte[] outcome = Footnote.confirmed(freed.checked(answer.outcome(), dates));
            Submission part = jobs.answered(answer.ticket(), Outcomes.isReturn(outcome));
            if (part != null && !dates.equals(AnswerDates.NONE)) {
                part.cameOf(dates);
            }
            List<Key> restsOn = Footnote.containedIn(answer.outcome());
            if (!restsOn.isEmpty() && part instanceof TopLevelCall call && call.isEarly) {
                call.restsOn = restsOn;
            } else if (!restsOn.isEmpty() && part != null) {
                contained.add(restsOn);
            }
            if (part instanceof TopLevelCall call) {
                progress.countAnswers(1, now, !jobs.isEmpty());
                try {
                    call.answer(outcome);
                } catch (RuntimeException | Error fault) {
                    // No job has it any more, so nothing else would end its caller's wait.
                    call.fail(new KnotworkException("The call's answer could not be taken in.", fault));
                    throw fault;
                }
            } else if (part instanceof Span span) {
                if (!span.equals(latest)) {
                    publish(latest, count, now);
                    latest = span;
                    count = 0;
                }
                span.answer(answer.ticket().index(), outcome);
                count++;
            }
        }
        publish(latest, count, now);
    }

    private void publish(@Nullable Span span, int answers, long now) {
        if (span != null) {
            progress.countAnswers(answers, now, !jobs.isEmpty());
            span.publish();
        }
    }

    @Override
    public long tick(long now) {
        arrivals.handOver(now);
        progress.unanswered = !jobs.isEmpty();
        if (left.isDone()) {
            if (now - leftAt >= goodbyeNanos || outage.beganBy(now - goodbyeNanos)) {
                announcement.close(false);
            }
            return parted().isDone() ? Long.MAX_VALUE : Math.min(now + SWEEP_NANOS, uplink.tick(now));
        }
        if (!jobs.isEmpty()) {
            announcement.make();
        }
        if (now >= nextSweep) {
            nextSweep = now + SWEEP_NANOS;
            sweep(now);
        }
        for (RunMessage.Submit job; uplink.isOpen() && (job = jobs.next(now)) != null; ) {
            jobs.settled(job.job()).ifPresent(settled -> uplink.send(settled, 0));
            uplink.send(job, 0);
        }
        return Math.min(Math.min(nextSweep, jobs.wakeAt(now)), uplink.tick(now));
    }

    /** Tells those who have waited too long why. */
    private void sweep(long now) {
        long overdue = isSubmitted ? Long.MIN_VALUE : now - GIVE_UP_NANOS;
        boolean underWay = patientStreams.stream().anyMatch(stream -> stream.begun);
        progress.cutOff = outage.beganBy(overdue);
        // On a slow link a reply can be far behind the answers, which show that the leader is there.
        if (outage.isSilentSince(overdue)) {
            questions.failAskedBy(overdue, underWay, outage.reason());
        }
        questions.repeatStale(now);
        chunks.expire(now);
        jobs.repeatRebuffed();
        if (shardHeardAt <= overdue) {
            transfers.failReportsBegunBy(overdue);
        }
        if (shardHeardAt <= overdue && !underWay) {
            transfers.failBegunBy(overdue, outage.reason() + " The call was not accepted.");
        }
        announcement.sendExpected();
        withdrawals.send();
        if (!jobs.isEmpty() || (underWay && (transfers.isBusy() || questions.isWaiting()))) {
            outage.notice(now);
        }
        if (outage.isSilentSince(overdue) && !jobs.isEmpty()) {
            jobs.failUnaccepted(
                    call -> call.since <= overdue && !call.outlastsOutage(),
                    new KnotworkException(outage.reason()
                            + " The call was not confirmed as accepted, though it may yet run. It is safe to repeat."));
        }
    }

    private void repeat() {
        announcement.repeat();
        jobs.repeatAll();
        withdrawals.repeat();
        questions.repeatAll(loop.now());
        announcement.repeatGoodbye();
    }

    private void cancelled() {
        isCancelled = true;
        patientStreams.clear();
        arrivals.end(new KnotworkException("Run " + id() + " was cancelled."));
    }
}
