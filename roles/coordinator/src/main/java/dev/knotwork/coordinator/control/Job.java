package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Top-level calls that were accepted together, and which of them have been answered. */
final class Job {
    /** What a call takes in memory beside its arguments: its task, its ticket and its entry in the market. */
    private static final int CALL_BYTES = 160;

    final long id;
    final List<Task> tasks;

    /** It is on a majority's disks, so its client may be told and its calls dealt. */
    boolean durable;

    /** It had ended, and its client lacks some answers. So its run's counts allow for it already. */
    boolean isRepeat;

    /** The calls that its client withdrew before it was durable. */
    final List<Ticket> withdrawn = new ArrayList<>(0);

    private final NavigableMap<Integer, Place.Stretch> places = new TreeMap<>();
    private final long bytes;
    private final BitSet answered = new BitSet();
    private final BitSet discounted = new BitSet();
    private int unanswered;
    private boolean isRecorded = true;

    Job(Change.Added added) {
        id = added.job();
        PackedTasks.Contents contents = PackedTasks.decode(id, added.calls());
        tasks = contents.tasks();
        contents.places().forEach(stretch -> places.put(stretch.from(), stretch));
        unanswered = tasks.size();
        // The ledger has a copy of the arguments too.
        bytes = 2L * added.calls().length + (long) CALL_BYTES * tasks.size();
    }

    int size() {
        return tasks.size();
    }

    long bytes() {
        return bytes;
    }

    int unanswered() {
        return unanswered;
    }

    boolean awaits(int index) {
        return durable && index >= 0 && index < size() && !answered.get(index);
    }

    boolean hasPlaces() {
        return !places.isEmpty();
    }

    @Nullable
    Place placeOf(int index) {
        var entry = places.floorEntry(index);
        if (entry == null || index - entry.getKey() >= entry.getValue().count()) {
            return null;
        }
        Place first = entry.getValue().first();
        return new Place(first.map(), first.index() + index - entry.getKey(), first.reached());
    }

    Ticket firstUnanswered() {
        return new Ticket(id, answered.nextClearBit(0));
    }

    void answer(int index) {
        answered.set(index);
        unanswered--;
        isRecorded = false;
    }

    /** A call is withdrawn in place of being answered. */
    void discount(int index) {
        discounted.set(index);
    }

    int discounted() {
        return discounted.cardinality();
    }

    /** Which calls are answered, if more are than when this was last asked. A new leader then need not deal those. */
    List<Change.Part> record(long run) {
        if (isRecorded) {
            return List.of();
        }
        isRecorded = true;
        Change.Part answers = new Change.Part(run, Change.Part.Kind.ANSWERED, id, answered.toByteArray());
        return discounted.isEmpty()
                ? List.of(answers)
                : List.of(answers, new Change.Part(run, Change.Part.Kind.WITHDRAWN, id, discounted.toByteArray()));
    }

    /** Takes just these calls for answered, unless they are all. Returns the others that had been answered. */
    List<Task> settle(BitSet calls) {
        BitSet settled = calls.nextClearBit(0) < size() ? calls.get(0, size()) : new BitSet();
        answered.andNot(settled);
        List<Task> again = answered.stream().mapToObj(tasks::get).toList();
        answered.clear();
        answered.or(settled);
        discounted.and(settled);
        unanswered = size() - settled.cardinality();
        return again;
    }
}
