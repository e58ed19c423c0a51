package dev.knotwork.coordinator.control;

import static dev.knotwork.protocol.relay.Patience.sendDown;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One run, as the control leader knows it. */
final class Run {
    /** How often the details of a run that is under way are written for the next leader. */
    private static final long RECORD_NANOS = 5_000_000_000L;

    private static final int RECORDED_FUNCTIONS = 200;

    private static final long DUE_NANOS = 1_000_000_000;

    final long id;
    final Backlog backlog = new Backlog();
    final Tally tally = new Tally();
    final Map<Long, Job> jobs = new HashMap<>();

    /** The hubs that say its client is with them. The last to say so may be one that the client has left. */
    final Set<Link> clientHubs = new LinkedHashSet<>(2);

    /** Present while the run is open. */
    @Nullable
    Dealer dealer;

    long expected;

    /** Its client has said that it is leaving. */
    boolean departed;

    private final String name;
    private final String user;
    private final Backlog cluster;
    private final SteadyRate rate = new SteadyRate();
    private long started;
    private long startedMillis;
    private long recordAt;
    private boolean failed;

    /** A new leader deals the unfinished jobs whole, but what had finished is not shown as undone. */
    private long finishedBefore;

    private long accepted;
    private long lastJob;
    private boolean cancelled;
    private long dropped;

    /** When it last had a client or an unfinished job. */
    private long lastActive;

    private boolean wasActive;

    /** Its oldest unanswered call when it last looked, and when to look again. */
    private @Nullable Ticket oldest;

    private long dueAt;

    Run(Change.Header header, Backlog cluster, long now) {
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
    }

    /** Notes the time of day for a run that is new. */
    void begin() {
        startedMillis = System.currentTimeMillis();
    }

    /** Takes over from an earlier leader. The clock goes on from its start, in case the run is not over. */
    void restore(RunDetails details, long now) {
        startedMillis = details.startedMillis();
        finishedBefore = details.finished();
        expected = details.expected();
        departed = details.departed();
        failed = details.failed();
        tally.inherit(details.functions());
        if (startedMillis > 0) {
            long nanos = lastActive - started;
            started = now - Math.max(nanos, (System.currentTimeMillis() - startedMillis) * 1_000_000);
            lastActive = started + nanos;
        }
    }

    /** A program whose run is cancelled ends with an error too, but that is not why the run ended. */
    void fail() {
        failed |= !cancelled;
    }

    /** Whether its details are due to be written again. */
    boolean isDueToRecord(long now) {
        return now >= recordAt;
    }

    Change.Details record(long now) {
        recordAt = now + RECORD_NANOS;
        var functions = tally.functions().stream().limit(RECORDED_FUNCTIONS).toList();
        return new RunDetails(startedMillis, finished(), expected, departed, failed, functions).toChange(id);
    }

    /** How many of its calls are with hubs and workers. */
    int dealt() {
        return dealer == null ? 0 : dealer.dealt();
    }

    boolean hasCalls() {
        return accepted > 0;
    }

    Change.Header header() {
        return new Change.Header(id, name, user, accepted, lastJob, cancelled, dropped, lastActive - started);
    }

    /** Keeps its clock. Returns whether it has just stopped, with calls to show for its time. */
    boolean tick(long now) {
        boolean stopped = wasActive && !isActive() && accepted > 0;
        wasActive = isActive();
        if (wasActive) {
            lastActive = now;
            rate.note(finished(), now);
        }
        return stopped;
    }

    long idleNanos(long now) {
        return now - lastActive;
    }

    boolean isCancelled() {
        return cancelled;
    }

    boolean isActive() {
        return !isCancelled() && (!clientHubs.isEmpty() || !jobs.isEmpty());
    }

    /** Whether it is open, and its client is out of reach but may come back. */
    boolean awaitsClient() {
        return dealer != null && clientHubs.isEmpty() && !departed;
    }

    void tell(Message message) {
        for (Link hub : clientHubs) {
            sendDown(hub, message);
        }
    }

    /** Adds a job's calls to the total, unless it repeats one that was counted. */
    void count(Job job, boolean repeat) {
        if (!repeat || job.id > lastJob) {
            accepted += job.size();
            lastJob = Math.max(lastJob, job.id);
        }
    }

    void add(Job job) {
        jobs.put(job.id, job);
        grow(job.size(), job.bytes());
    }

    /** Starts to deal a job that has become durable. */
    void start(Job job) {
        job.durable = true;
        if (dealer != null) {
            dealer.add(job.tasks);
        }
    }

    /** Deals a job's answered calls again. Outcomes are not kept here, but what they rest on is saved. */
    void repeat(Job job) {
        List<Task> again = job.reopen();
        grow(again.size(), 0);
        if (dealer != null) {
            dealer.putBack(again);
        }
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
        dealer.urge(job.tasks.get(ticket.index()));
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
        tell(answer);
        job.answer(ticket.index());
        backlog.finishOne(now);
        cluster.finishOne(now);
        if (job.unanswered() > 0) {
            return false;
        }
        jobs.remove(job.id);
        grow(0, -job.bytes());
        return true;
    }

    void cancel() {
        cancelled = true;
        dropped += backlog.calls();
        grow(-backlog.calls(), -backlog.bytes());
        jobs.clear();
    }

    /** Not every item of a map makes a call, so a run that has finished has made all the calls that it meant to. */
    Status.Run status(long now) {
        return new Status.Run(
                HexFormat.of().toHexDigits(id),
                name,
                user,
                state(),
                accepted,
                finished(),
                state() == Status.State.FINISHED ? Math.min(expected, accepted) : expected,
                tally.executions(),
                startedMillis,
                ((isActive() ? now : lastActive) - started) / 1e9,
                isActive() ? rate.perSecond(finished(), now) : 0);
    }

    private long finished() {
        return Math.max(finishedBefore, accepted - backlog.calls() - dropped);
    }

    private Status.State state() {
        if (failed && (jobs.isEmpty() || cancelled)) {
            return Status.State.FAILED;
        }
        if (cancelled) {
            return Status.State.CANCELLED;
        }
        if (!isActive()) {
            return !departed && finished() < expected ? Status.State.ABANDONED : Status.State.FINISHED;
        }
        return clientHubs.isEmpty() ? Status.State.DETACHED : Status.State.RUNNING;
    }

    private void grow(long calls, long bytes) {
        backlog.add(calls, bytes);
        cluster.add(calls, bytes);
    }
}
