package dev.knotwork.client;

import dev.knotwork.BusyException;
import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.RunMessage.Settled;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    private static final class Job {
        final long id;
        final List<Task> tasks = new ArrayList<>();

        /** A call leaves its place when it is finished. */
        final List<@Nullable Call> calls = new ArrayList<>();

        final List<Place.Stretch> places = new ArrayList<>(0);
        final BitSet returned = new BitSet();

        int unfinished;
        boolean accepted;

        /** It was sent, and its reply may have been lost, so it may have been accepted. */
        boolean inDoubt;

        boolean unreplied;

        /** It was refused although it may have been accepted, and must be sent again. */
        boolean rebuffed;

        Job(long id) {
            this.id = id;
        }

        void place(int call, Place place) {
            Place.Stretch last = places.isEmpty() ? null : places.getLast();
            if (last != null && last.leadsTo(call, place)) {
                places.set(places.size() - 1, new Place.Stretch(last.from(), last.count() + 1, last.first()));
            } else {
                places.add(new Place.Stretch(call, 1, place));
            }
        }
    }

    private final long run;
    private final Map<Long, Job> open = new LinkedHashMap<>();
    private final Deque<Job> toRepeat = new ArrayDeque<>();
    private final Deque<Call> eager = new ArrayDeque<>();
    private final Deque<Call> patient = new ArrayDeque<>();
    private long nextId;
    private int unreplied;

    /** Zero unless the last reply to patient calls was a refusal. */
    private long backoff;

    private long retryAt;

    Jobs(long run) {
        this.run = run;
    }

    void add(Call call) {
        (call.isPatient() ? patient : eager).add(call);
    }

    boolean isEmpty() {
        return open.isEmpty() && eager.isEmpty() && patient.isEmpty();
    }

    /** The unanswered calls that have been put in jobs. */
    Stream<Call> sent() {
        return open.values().stream().flatMap(job -> job.calls.stream()).filter(Objects::nonNull);
    }

    /** The next job to send now, if there is one. */
    @Nullable
    Submit next(long now) {
        if (unreplied >= MOST_UNREPLIED) {
            return null;
        }
        Job job = toRepeat.poll();
        while (job != null && job.unfinished == 0) {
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
        return new Submit(run, job.id, job.tasks, job.accepted || job.inDoubt, job.places);
    }

    /** The calls of a job that need no answer, if there are any. */
    Optional<Settled> settled(long id) {
        Job job = open.get(id);
        if (job == null || job.unfinished == job.calls.size()) {
            return Optional.empty();
        }
        BitSet calls = new BitSet();
        for (int index = 0; index < job.calls.size(); index++) {
            calls.set(index, job.calls.get(index) == null);
        }
        return Optional.of(new Settled(run, id, calls.toByteArray(), job.returned.toByteArray()));
    }

    /** When {@link #next} may have something that it has not now, if no message comes first. */
    long wakeAt(long now) {
        return retryAt > now ? retryAt : Long.MAX_VALUE;
    }

    private boolean isReady(Deque<Call> queue) {
        return !queue.isEmpty() && (unreplied < MOST_PARTIAL_UNREPLIED || queue.size() >= Submit.MAX_TASKS);
    }

    private Job form(Deque<Call> queue) {
        Job job = new Job(nextId++);
        for (int bytes = 0; !queue.isEmpty() && job.unfinished < Submit.MAX_TASKS; ) {
            bytes += queue.getFirst().bytes();
            if (bytes > Submit.MAX_BYTES) {
                break;
            }
            Call call = queue.removeFirst();
            if (call.place != null) {
                job.place(job.unfinished, call.place);
            }
            job.tasks.add(call.task(new Ticket(job.id, job.unfinished++)));
            job.calls.add(call);
        }
        open.put(job.id, job);
        return job;
    }

    /** What was sent may be lost, with or without its replies. */
    void repeatAll() {
        for (Job job : open.values()) {
            job.inDoubt = true;
            replied(job);
        }
        toRepeat.clear();
        toRepeat.addAll(open.values());
    }

    void repeatRebuffed() {
        for (Job job : open.values()) {
            if (job.rebuffed) {
                job.rebuffed = false;
                toRepeat.add(job);
            }
        }
    }

    void accepted(long id) {
        Job job = open.get(id);
        if (job != null) {
            accept(job);
        }
    }

    private void accept(Job job) {
        replied(job);
        if (!job.accepted) {
            job.accepted = true;
            for (Call call : job.calls) {
                if (call != null) {
                    backoff = call.isPatient() ? 0 : backoff;
                    call.accept();
                }
            }
        }
    }

    /** Returns whether calls now wait to try again. */
    boolean refused(long id, String reason, long now) {
        Job job = open.get(id);
        if (job == null) {
            return false;
        }
        replied(job);
        if (job.accepted || job.inDoubt) {
            // This may answer an earlier sending, or come from a leader with no memory left. It settles nothing.
            job.rebuffed = true;
            return false;
        }
        open.remove(id);
        BusyException busy = new BusyException("The cluster is busy, and did not accept the call: " + reason);
        boolean waiting = false;
        for (Call call : job.calls.reversed()) {
            if (call != null && call.isPatient()) {
                patient.addFirst(call);
                waiting = true;
            } else if (call != null) {
                call.fail(busy);
            }
        }
        if (waiting) {
            backoff = Math.clamp(2 * backoff, LEAST_BACKOFF_NANOS, MOST_BACKOFF_NANOS);
            retryAt = now + backoff;
        }
        return waiting;
    }

    /** Takes the call that an answer is for, unless it has had one. */
    @Nullable
    Call answered(Ticket ticket, boolean hasReturned) {
        Job job = open.get(ticket.job());
        if (job == null || ticket.index() < 0 || ticket.index() >= job.calls.size()) {
            return null;
        }
        accept(job);
        Call call = finish(job, ticket.index());
        if (call != null && hasReturned) {
            job.returned.set(ticket.index());
        }
        return call;
    }

    /** Fails the chosen calls among those not known to be accepted. */
    void failUnaccepted(Predicate<Call> chosen, KnotworkException why) {
        fail(job -> !job.accepted, chosen, why);
    }

    void failAll(KnotworkException why) {
        fail(_ -> true, _ -> true, why);
    }

    private void fail(Predicate<Job> within, Predicate<Call> chosen, KnotworkException why) {
        for (Job job : open.values().stream().filter(within).toList()) {
            for (int index = 0; index < job.calls.size(); index++) {
                Call call = job.calls.get(index);
                if (call != null && chosen.test(call)) {
                    finish(job, index);
                    call.fail(why);
                }
            }
        }
        for (Deque<Call> queue : List.of(eager, patient)) {
            for (int left = queue.size(); left > 0; left--) {
                Call call = queue.removeFirst();
                if (chosen.test(call)) {
                    call.fail(why);
                } else {
                    queue.addLast(call);
                }
            }
        }
    }

    private @Nullable Call finish(Job job, int index) {
        Call call = job.calls.set(index, null);
        if (call != null && --job.unfinished == 0) {
            replied(job);
            open.remove(job.id);
        }
        return call;
    }

    private void replied(Job job) {
        if (job.unreplied) {
            job.unreplied = false;
            unreplied--;
        }
    }
}
