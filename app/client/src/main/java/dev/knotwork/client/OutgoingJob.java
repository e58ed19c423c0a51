package dev.knotwork.client;

import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.RunMessage.Settled;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls that a client sends to be accepted together: up to some thousands of single ones, or one span. */
final class OutgoingJob {
    final long id;
    final List<Task> tasks = new ArrayList<>();
    final List<Place.Stretch> places = new ArrayList<>(0);

    /** See {@link Submit#opensNoDoor}. */
    boolean opensNoDoor = true;

    boolean accepted;

    /** It was sent, and its reply may have been lost, so it may have been accepted. */
    boolean inDoubt;

    boolean unreplied;

    /** It was refused although it may have been accepted, and must be sent again. */
    boolean rebuffed;

    /** Each leaves its place when it is finished. */
    private final List<@Nullable Submission> parts = new ArrayList<>();

    private final BitSet finished = new BitSet();
    private final BitSet returned = new BitSet();
    private int size;
    private int unfinished;

    /** Takes its calls from the front of a queue. */
    OutgoingJob(long id, Deque<Submission> queue) {
        this.id = id;
        if (queue.getFirst() instanceof Span span) {
            add(queue.removeFirst());
            tasks.add(span.task(id));
            return;
        }
        List<TopLevelCall> alike = new ArrayList<>();
        for (int bytes = 0; size < Submit.MAX_TASKS && queue.peekFirst() instanceof TopLevelCall call; ) {
            bytes += call.bytes();
            if (bytes > Submit.MAX_BYTES) {
                break;
            }
            if (!alike.isEmpty() && !call.isLike(alike.getFirst())) {
                pack(alike);
            }
            call.ticket = new Ticket(id, size);
            alike.add(call);
            add(queue.removeFirst());
        }
        pack(alike);
    }

    private void pack(List<TopLevelCall> alike) {
        tasks.add(TopLevelCall.task(alike, new Ticket(id, size - alike.size())));
        alike.clear();
    }

    private void add(Submission part) {
        opensNoDoor &= part instanceof TopLevelCall call && call.opensNoDoor;
        Place.Stretch last = places.isEmpty() ? null : places.getLast();
        if (part.place != null && last != null && last.leadsTo(size, part.place)) {
            places.set(places.size() - 1, new Place.Stretch(last.from(), last.count() + part.size(), last.first()));
        } else if (part.place != null) {
            places.add(new Place.Stretch(size, part.size(), part.place));
        }
        parts.add(part);
        size += part.size();
        unfinished = size;
    }

    boolean isFinished() {
        return unfinished == 0;
    }

    /** Those that are unfinished, in order. */
    List<Submission> parts() {
        return parts.stream().filter(Objects::nonNull).toList();
    }

    /** The calls that need no answer, if there are any. */
    Optional<Settled> settled(long run) {
        return finished.isEmpty()
                ? Optional.empty()
                : Optional.of(new Settled(run, id, finished.toByteArray(), returned.toByteArray()));
    }

    /** Takes what an answer is for, unless it has had one. */
    @Nullable
    Submission answered(int index, boolean hasReturned) {
        if (index < 0 || index >= size || finished.get(index)) {
            return null;
        }
        finished.set(index);
        returned.set(index, hasReturned);
        unfinished--;
        return parts.getFirst() instanceof Span span ? span : parts.set(index, null);
    }

    /** Takes the chosen ones among those that are unfinished. */
    List<Submission> remove(Predicate<Submission> chosen) {
        List<Submission> removed = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            Submission part = parts.get(index);
            if (part != null && chosen.test(part)) {
                removed.add(part);
                parts.set(index, null);
                finished.set(index, index + part.size());
            }
        }
        unfinished = size - finished.cardinality();
        return removed;
    }
}
