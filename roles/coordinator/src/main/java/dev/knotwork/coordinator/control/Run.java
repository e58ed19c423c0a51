package dev.knotwork.coordinator.control;

import static dev.knotwork.protocol.relay.Patience.sendDown;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.protocol.RunMessage.Reached;
import dev.knotwork.protocol.RunMessage.Settled;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Dealt;
import dev.knotwork.values.Jdk;
import dev.knotwork.values.call.OutOfTurn;
import dev.knotwork.values.call.Outcomes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run, as the control leader knows it. */
final class Run {
    private static final int RECORDED_FUNCTIONS = 200;

    private static final long DUE_NANOS = 1_000_000_000;

    /** How long a client has to come back, if it has fallen silent or has lost its hub or its leader. */
    private static final long RETURN_NANOS = 15_000_000_000L;

    final long id;
    final RunRecorder.Mark mark = new RunRecorder.Mark();
    final Backlog backlog = new Backlog();
    final Allowed allowed = new Allowed(backlog, this::tell);
    final Tally tally = new Tally();
    final Map<Long, Job> jobs = new HashMap<>();

    /** The hubs that say its client is with them. The last to say so may be one that the client has left. */
    final Set<Link> clientHubs = new LinkedHashSet<>(2);

    /** Present while the run is open. */
    @Nullable
    Dealer dealer;

    final Outbox outbox;

    /** What its client last said about a job that it repeats. */
    @Nullable
    Settled settled;

    long expected;

    /** The first exception that has come, in this leader's time, with no client to take it. */
    String failure = "";

    /** See {@link Shares}. */
    WorkMessage.Share share = WorkMessage.Share.PLAIN;

    /** Its client's JDK. Only workers that have it take its calls. */
    String jdk = Jdk.UNKNOWN;

    /** See {@code Goodbye}. */
    long contained;

    final MissingJdk missingJdk = new MissingJdk();
    final LocalFailures localFailures = new LocalFailures(this::log);

    private final String name;
    private final String user;
    private final Backlog cluster;
    private final SteadyRate rate = new SteadyRate();

    final Returns returns = new Returns();
    private final StoppedCalls stopped = new StoppedCalls(returns, this::deal);

    private long started;
    private long startedMillis;

    /** Null until its client has said goodbye, or it is cancelled. */
    private @Nullable Ending ending;

    /** Until when a client that has gone without a goodbye is expected back. */
    private long awaitedUntil = Long.MIN_VALUE;

    /** What had finished is not shown as undone when a new leader deals it again. */
    private long finishedBefore;

    private long accepted;
    private long lastJob;
    private boolean cancelled;
    private long dropped;

    /** The withdrawn calls of its unfinished jobs. They are taken off {@link #accepted} when their job ends. */
    private long withdrawn;

    /** When it last had a client or an unfinished job. */
    private long lastActive;

    /** Its oldest unanswered call when it last looked, and when to look again. */
    private @Nullable Ticket oldest;

    private long dueAt;

    Run(Change.Header header, Backlog cluster, Outbox.Room room, long now) {
        this.outbox = new Outbox(header.run(), room, this::tell);
        this.id = header.run();
        this.name = header.name();
        this.user = header.user();
        this.accepted = header.accepted();
        this.lastJob = header.lastJob();
        this.cancelled = header.cancelled();
        this.dropped = header.dropped();
        this.cluster = cluster;
        this.started = now - header.nanos();
        this.lastActive = now;
        // The first release recorded no details, and showed every run that it had not cancelled as finished.
        this.ending = cancelled ? Ending.CANCELLED : Ending.FINISHED;
    }

    /** Its client is here. A run that is new, or of which no details are known, begins now. */
    void begin(long millis) {
        if (startedMillis == 0 && !cancelled) {
            startedMillis = millis;
            ending = null;
        }
    }

    /** Takes over from an earlier leader. */
    void restore(RunDetails details, long now) {
        startedMillis = details.startedMillis();
        finishedBefore = details.finished();
        expected = details.expected();
        jdk = details.jdk();
        contained = details.contained();
        ending = cancelled && details.ending() == null ? Ending.CANCELLED : details.ending();
        awaitedUntil = details.awaited() ? now + RETURN_NANOS : Long.MIN_VALUE;
        tally.inherit(details.functions());
        rate.inherit(details.callsPerSecond(), now - started);
        mark.turn = details.turn();
    }

    long age(long now) {
        return (isActive() ? now : lastActive) - started;
    }

    void restore(Change.Part part) {
        Job job = jobs.get(part.key());
        if (part.kind() == Change.Part.Kind.USAGE
                || part.kind() == Change.Part.Kind.LOG
                || (job == null && part.isProfile())) {
            tally.restore(part);
        } else if (part.kind() == Change.Part.Kind.RETURNS) {
            returns.restore(part.bytes());
        } else if (job != null && part.kind() == Change.Part.Kind.ANSWERED) {
            settle(job, part.bytes());
        } else if (job != null) {
            BitSet.valueOf(part.bytes()).stream().forEach(job::discount);
            withdrawn += job.discounted();
        }
    }

    /** Its client says how long it has lasted, which counts the time between leaders without comparing their clocks. */
    void aged(long nanos, long now) {
        if (ending == null) {
            lastActive = now;
            started = Math.min(started, now - nanos);
        }
    }

    /** Its client has said goodbye. A program whose run is cancelled ends with an error too, but the first reason stands. */
    void endAs(Ending how) {
        ending = ending == null ? how : ending;
    }

    /** A worker has answered. With no client to judge that, an exception is kept, and fails a run that had finished. */
    void noteOutcome(Answer answer) {
        Job job = hasClient() ? null : jobs.get(answer.ticket().job());
        if (job != null && job.awaits(answer.ticket().index()) && (failure.isEmpty() || ending == Ending.FINISHED)) {
            LeftException.in(answer.outcome()).ifPresent(text -> {
                ending = ending == Ending.FINISHED ? Ending.FAILED : ending;
                failure = failure.isEmpty() ? text : failure;
            });
        }
    }

    /** A call is about to be withdrawn. Unless it has its answer already, it counts as neither made nor finished. */
    void noteWithdrawal(Ticket ticket) {
        Job job = jobs.get(ticket.job());
        if (job != null && !job.isRepeat && job.awaits(ticket.index())) {
            job.discount(ticket.index());
            withdrawn++;
        }
    }

    String user() {
        return user;
    }

    long accepted() {
        return accepted;
    }

    RunDetails details(long turn, long now) {
        var functions = state(now).isOpen() ? List.<RunSummary.Totals>of() : tally.functions();
        return new RunDetails(
                startedMillis,
                finished(),
                expected,
                ending,
                isAwaited(now),
                turn,
                callsPerSecond(now),
                functions.stream().limit(RECORDED_FUNCTIONS).toList(),
                jdk,
                contained);
    }

    /** How many of its calls are with hubs and workers. A kept call counts less, so that it raises its run's limit by one. */
    int dealt() {
        return dealer == null ? 0 : dealer.dealt() + Math.ceilDiv(stopped.attended(), JobAdmission.PER_DEALT_CALL);
    }

    /** How many of its calls wait here, or at a client that paces itself. */
    long undealt() {
        return Math.max(0, backlog.calls() - dealt()) + (hasClient() ? Math.max(0, expected - accepted) : 0);
    }

    Change.Header header() {
        return new Change.Header(id, name, user, accepted, lastJob, cancelled, dropped, lastActive - started);
    }

    /** Deals its {@link StoppedCalls} again where it can. Returns those whose turn will never come. */
    List<Ticket> dealStopped(long now) {
        if (!stopped.expire(hasClient(), now) || dealer == null || (awaitsClient(now) && isAwaited(now))) {
            return List.of();
        }
        if (!isAwaited(now)) {
            return stopped.dealDue(backlog.calls());
        }
        stopped.retry();
        return List.of();
    }

    void reach(Reached reached, long now) {
        if (hasClient()) {
            stopped.reach(reached.map(), reached.index(), now);
        }
    }

    private void deal(List<Task> tasks) {
        if (dealer != null && !tasks.isEmpty()) {
            dealer.putBack(tasks);
        }
    }

    private boolean hasClient() {
        return ending == null && !clientHubs.isEmpty();
    }

    /** Keeps its clock. */
    void tick(long now) {
        if (isActive()) {
            lastActive = now;
            rate.note(finished(), now);
        }
    }

    long idleNanos(long now) {
        return now - lastActive;
    }

    /** Whether it has unfinished calls, or its client may still make some. */
    boolean canBeCancelled() {
        return ending == null || ending == Ending.CANCELLED || !jobs.isEmpty();
    }

    @Nullable
    Ending ending() {
        return ending;
    }

    /** Whether its client has gone without a goodbye, and is no longer expected back. */
    boolean hasLostClient(long now) {
        return ending == null && !isAwaited(now);
    }

    boolean isCancelled() {
        return cancelled;
    }

    boolean isActive() {
        return !isCancelled() && (hasClient() || !jobs.isEmpty());
    }

    /** Whether its client is out of reach, but may come back. */
    boolean awaitsClient(long now) {
        return (dealer != null || isAwaited(now)) && clientHubs.isEmpty() && ending == null;
    }

    /** This hub no longer has its client. */
    void lose(Link hub, boolean silent, long now) {
        if (clientHubs.remove(hub) && clientHubs.isEmpty()) {
            awaitedUntil = now + (silent ? RETURN_NANOS : RunBook.LINGER_NANOS);
            outbox.discard();
        }
    }

    void tell(Message message) {
        for (Link hub : clientHubs) {
            sendDown(hub, message);
        }
    }

    /** Adds a job's calls to the total, unless it repeats one that was counted. */
    void count(Job job, boolean repeat) {
        job.isRepeat = repeat && job.id <= lastJob;
        if (!job.isRepeat) {
            accepted += job.size();
            lastJob = Math.max(lastJob, job.id);
        }
    }

    void add(Job job) {
        jobs.put(job.id, job);
        grow(job.size(), job.bytes());
    }

    /** Starts to deal a job, unless it has already. */
    void start(Job job) {
        if (!job.isStarted && dealer != null) {
            dealer.add(job.tasks);
        }
        job.isStarted = true;
    }

    void inherit(Dealt held, Link hub) {
        Job job = jobs.get(held.job());
        if (job != null && dealer != null) {
            BitSet calls = BitSet.valueOf(held.calls());
            for (Task task : job.tasks) {
                dealer.inherited(task.where(index -> calls.get(index) && job.awaits(index)), hub);
            }
        }
    }

    /** Deals again what its client lacks of a job. Outcomes are not kept here, but what they rest on is saved. */
    void repeat(Job job) {
        Settled said = settled != null && settled.job() == job.id
                ? settled
                : new Settled(id, job.id, new byte[0], new byte[0]);
        BitSet.valueOf(said.returned()).stream().forEach(index -> noteReturn(job, index));
        List<Task> again = settle(job, said.calls());
        if (dealer != null) {
            dealer.putBack(again);
        }
    }

    private void noteReturn(Job job, int index) {
        Place place = job.placeOf(index);
        if (place != null) {
            returns.add(place);
        }
    }

    private List<Task> settle(Job job, byte[] calls) {
        int before = job.unanswered();
        withdrawn -= job.discounted();
        List<Task> again = job.settle(BitSet.valueOf(calls));
        withdrawn += job.discounted();
        grow(job.unanswered() - before, 0);
        return again;
    }

    /** Prints a line for the run's user. */
    void log(String line) {
        tally.print("knotwork: " + line + "\n");
    }

    /** Whether some call is durable and has no answer yet. */
    boolean isWaiting() {
        for (Job job : jobs.values()) {
            if (job.durable) {
                return true;
            }
        }
        return false;
    }

    Stream<Ticket> unanswered() {
        return List.copyOf(jobs.values()).stream().flatMap(Job::awaited);
    }

    /** The parts of a task that have no answer yet. */
    List<Task> awaited(Task task) {
        Job job = jobs.get(Objects.requireNonNull(task.ticket()).job());
        return job == null ? List.of() : task.where(job::awaits);
    }

    boolean awaits(Task task) {
        Ticket ticket = Objects.requireNonNull(task.ticket());
        Job job = jobs.get(ticket.job());
        return job != null && job.awaits(ticket.index());
    }

    /** Its client says which call it needs next. Returns whether that is still to be answered. */
    boolean urge(Ticket ticket, long now) {
        Job job = jobs.get(ticket.job());
        if (dealer == null || job == null || !job.awaits(ticket.index())) {
            return false;
        }
        dealer.urge(job.task(ticket.index()));
        dueAt = now + 2 * DUE_NANOS;
        return true;
    }

    /** Now and then gives its oldest call, if that has lasted and its client names none that it needs. */
    Optional<Ticket> due(long now) {
        if (now < dueAt) {
            return Optional.empty();
        }
        dueAt = now + DUE_NANOS;
        Ticket before = oldest;
        oldest = jobs.values().stream()
                .min(Comparator.comparingLong(job -> job.id))
                .map(Job::firstUnanswered)
                .orElse(null);
        return Optional.ofNullable(oldest).filter(ticket -> ticket.equals(before));
    }

    /** Deals a call again later, since there is no room for its answer. */
    void postpone(Ticket ticket) {
        Job job = jobs.get(ticket.job());
        if (dealer != null) {
            dealer.answered(ticket);
            if (job != null && job.awaits(ticket.index())) {
                dealer.putBack(List.of(job.task(ticket.index())));
            }
        }
    }

    /** Passes on a call's first answer. Returns whether that finished its job. */
    boolean answer(Answer answer, long now) {
        Ticket ticket = answer.ticket();
        Job job = jobs.get(ticket.job());
        if (dealer != null) {
            dealer.answered(ticket);
        }
        if (job == null || !job.awaits(ticket.index())) {
            return false;
        }
        if (dealer != null && OutOfTurn.is(answer.outcome()) && keep(job, ticket)) {
            return false;
        }
        if (!clientHubs.isEmpty()) {
            outbox.add(answer);
        }
        job.answer(ticket.index());
        stopped.answered(ticket);
        if (job.hasPlaces() && Outcomes.isReturn(answer.outcome())) {
            noteReturn(job, ticket.index());
        }
        backlog.finishOne(now);
        cluster.finishOne(now);
        if (job.unanswered() > 0) {
            return false;
        }
        finish(job);
        return true;
    }

    /** Returns false if a call that has stopped is left to its client. */
    private boolean keep(Job job, Ticket ticket) {
        Task task = job.task(ticket.index());
        Place place = job.placeOf(ticket.index());
        if (!hasClient()) {
            stopped.add(task, place);
            return true;
        }
        return stopped.addAttended(task, place);
    }

    /** Ends a job without its remaining answers. Returns the calls among those that are with workers. */
    List<Ticket> withdraw(Job job) {
        List<Ticket> dealt = new ArrayList<>();
        job.awaited().forEach(ticket -> {
            if (!job.isRepeat) {
                job.discount(ticket.index());
                withdrawn++;
            }
            stopped.answered(ticket);
            if (dealer != null && dealer.answered(ticket)) {
                dealt.add(ticket);
            }
        });
        grow(-job.unanswered(), 0);
        finish(job);
        return dealt;
    }

    private void finish(Job job) {
        jobs.remove(job.id);
        writeOff(job.discounted());
        grow(0, -job.bytes());
    }

    void cancel() {
        ending = ending == Ending.FAILED ? ending : Ending.CANCELLED;
        dropCalls();
    }

    /** It takes no more jobs either. */
    void dropCalls() {
        cancelled = true;
        dropped += backlog.calls();
        grow(-backlog.calls(), -backlog.bytes());
        jobs.clear();
        stopped.clear();
        writeOff(withdrawn);
        outbox.discard();
    }

    /** Not every item of a map makes a call, and not every call is needed, so a run that has finished has made all the calls that it meant to. */
    Status.Run status(long now) {
        Status.State state = state(now);
        long made = state == Status.State.FINISHED ? finished() : accepted - withdrawn;
        return new Status.Run(
                HexFormat.of().toHexDigits(id),
                name,
                user,
                state,
                made,
                finished(),
                state == Status.State.FINISHED ? Math.min(expected, made) : expected,
                tally.executions(),
                startedMillis,
                age(now) / 1e9,
                callsPerSecond(now),
                contained);
    }

    private double callsPerSecond(long now) {
        return isActive() ? rate.perSecond(finished(), now) : 0;
    }

    long finished() {
        return Math.max(finishedBefore, accepted - withdrawn - backlog.calls() - dropped);
    }

    Status.State state(long now) {
        if (hasClient()) {
            return Status.State.RUNNING;
        }
        if (!jobs.isEmpty() || isAwaited(now)) {
            return Status.State.DETACHED;
        }
        return ending == null ? Status.State.ABANDONED : Status.State.valueOf(ending.name());
    }

    private boolean isAwaited(long now) {
        return ending == null && (!clientHubs.isEmpty() || now < awaitedUntil);
    }

    private void writeOff(long withdrawnCalls) {
        accepted -= withdrawnCalls;
        withdrawn -= withdrawnCalls;
    }

    private void grow(long calls, long bytes) {
        backlog.add(calls, bytes);
        cluster.add(calls, bytes);
    }
}
