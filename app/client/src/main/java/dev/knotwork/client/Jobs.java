package dev.knotwork.client;

import dev.knotwork.BusyException;
import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.RunMessage.Settled;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.Ticket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run's unanswered calls, and the jobs that carry them. A call leaves at once if few jobs are awaiting a reply.
 * Otherwise it joins those that arrive meanwhile, so jobs grow with the load.
 */
final class Jobs {
    private static final int MOST_PARTIAL_UNREPLIED = 2;
    private static final int MOST_UNREPLIED = 8;
    private static final long LEAST_BACKOFF_NANOS = 50_000_000;
    private static final long MOST_BACKOFF_NANOS = 1_000_000_000;

    private final long run;
    private final Map<Long, OutgoingJob> open = new LinkedHashMap<>();
    private final Deque<OutgoingJob> toRepeat = new ArrayDeque<>();
    private final Deque<Submission> eager = new ArrayDeque<>();
    private final Deque<Submission> patient = new ArrayDeque<>();
    /** Answers come in rows from one job. */
    private @Nullable OutgoingJob last;

    private long nextId;
    private int unreplied;

    /** Zero unless the last reply to patient calls was a refusal. */
    private long backoff;

    private long retryAt;

    Jobs(long run) {
        this.run = run;
    }

    void add(Submission call) {
        (call.isPatient() ? patient : eager).add(call);
    }

    boolean isEmpty() {
        return open.isEmpty() && eager.isEmpty() && patient.isEmpty();
    }

    /** The unanswered calls that have been put in jobs. */
    Stream<TopLevelCall> sent() {
        return open.values().stream()
                .flatMap(job -> job.parts().stream())
                .filter(TopLevelCall.class::isInstance)
                .map(TopLevelCall.class::cast);
    }

    /** The next job to send now, if there is one. */
    @Nullable
    Submit next(long now) {
        if (unreplied >= MOST_UNREPLIED) {
            return null;
        }
        OutgoingJob job = toRepeat.poll();
        while (job != null && job.isFinished()) {
            job = toRepeat.poll();
        }
        if (job == null && isReady(eager)) {
            job = form(eager);
        }
        if (job == null && isReady(patient) && (backoff == 0 || (now >= retryAt && unreplied == 0))) {
            job = form(patient);
        }
        if (job == null) {
            return null;
        }
        replied(job);
        job.rebuffed = false;
        job.unreplied = true;
        unreplied++;
        // A leader forgets a job once it has finished, and might then refuse it. So one in doubt is not open to
        // refusal.
        return new Submit(run, job.id, job.tasks, job.accepted || job.inDoubt, job.places, job.opensNoDoor);
    }

    /** The calls of a job that need no answer, if there are any. */
    Optional<Settled> settled(long id) {
        return Optional.ofNullable(open.get(id)).flatMap(job -> job.settled(run));
    }

    /** When {@link #next} may have something that it has not now, if no message comes first. */
    long wakeAt(long now) {
        return retryAt > now ? retryAt : Long.MAX_VALUE;
    }

    private boolean isReady(Deque<Submission> queue) {
        return !queue.isEmpty()
                && (unreplied < MOST_PARTIAL_UNREPLIED
                        || queue.size() >= Submit.MAX_TASKS
                        || queue.getFirst().size() >= Submit.MAX_TASKS);
    }

    private OutgoingJob form(Deque<Submission> queue) {
        OutgoingJob job = new OutgoingJob(nextId++, queue);
        open.put(job.id, job);
        return job;
    }

    /** What was sent may be lost, with or without its replies. */
    void repeatAll() {
        for (OutgoingJob job : open.values()) {
            job.inDoubt = true;
            replied(job);
        }
        toRepeat.clear();
        toRepeat.addAll(open.values());
    }

    void repeatRebuffed() {
        for (OutgoingJob job : open.values()) {
            if (job.rebuffed) {
                job.rebuffed = false;
                toRepeat.add(job);
            }
        }
    }

    void accepted(long id) {
        OutgoingJob job = open.get(id);
        if (job != null) {
            accept(job);
        }
    }

    private void accept(OutgoingJob job) {
        replied(job);
        if (!job.accepted) {
            job.accepted = true;
            for (Submission call : job.parts()) {
                backoff = call.isPatient() ? 0 : backoff;
                call.accept();
            }
        }
    }

    /** Returns whether calls now wait to try again. */
    boolean refused(long id, String reason, long now) {
        OutgoingJob job = open.get(id);
        if (job == null) {
            return false;
        }
        replied(job);
        if (job.accepted || job.inDoubt) {
            // This may answer an earlier sending, or come from a leader with no memory left. It settles nothing.
            job.rebuffed = true;
            return false;
        }
        close(job);
        BusyException busy = new BusyException("The cluster is busy, and did not accept the call: " + reason);
        boolean waiting = false;
        for (Submission call : job.parts().reversed()) {
            if (call.isPatient()) {
                patient.addFirst(call);
                waiting = true;
            } else {
                call.fail(busy);
            }
        }
        if (waiting) {
            backoff = Math.clamp(2 * backoff, LEAST_BACKOFF_NANOS, MOST_BACKOFF_NANOS);
            retryAt = now + backoff;
        }
        return waiting;
    }

    /** Takes what an answer is for, unless it has had one. */
    @Nullable
    Submission answered(Ticket ticket, boolean hasReturned) {
        OutgoingJob job = last != null && last.id == ticket.job() ? last : open.get(ticket.job());
        if (job == null) {
            return null;
        }
        last = job;
        accept(job);
        Submission part = job.answered(ticket.index(), hasReturned);
        if (job.isFinished()) {
            close(job);
        }
        return part;
    }

    /** Forgets a span. Returns whether the cluster may have it unfinished. */
    boolean remove(Span span) {
        OutgoingJob job = open.get(span.job);
        if (job == null) {
            eager.remove(span);
            patient.remove(span);
            return false;
        }
        job.remove(_ -> true);
        close(job);
        return true;
    }

    /** Fails the chosen calls among those not known to be accepted. */
    void failUnaccepted(Predicate<Submission> chosen, KnotworkException why) {
        fail(job -> !job.accepted, chosen, why);
    }

    void failAll(KnotworkException why) {
        fail(_ -> true, _ -> true, why);
    }

    private void fail(Predicate<OutgoingJob> within, Predicate<Submission> chosen, KnotworkException why) {
        for (OutgoingJob job : open.values().stream().filter(within).toList()) {
            List<Submission> failed = job.remove(chosen);
            if (job.isFinished()) {
                close(job);
            }
            failed.forEach(call -> call.fail(why));
        }
        for (Deque<Submission> queue : List.of(eager, patient)) {
            for (int left = queue.size(); left > 0; left--) {
                Submission call = queue.removeFirst();
                if (chosen.test(call)) {
                    call.fail(why);
                } else {
                    queue.addLast(call);
                }
            }
        }
    }

    private void close(OutgoingJob job) {
        replied(job);
        open.remove(job.id);
        last = null;
    }

    private void replied(OutgoingJob job) {
        if (job.unreplied) {
            job.unreplied = false;
            unreplied--;
        }
    }
}
