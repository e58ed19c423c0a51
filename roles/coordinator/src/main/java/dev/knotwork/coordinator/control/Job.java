package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Block;
import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Envelope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Top-level calls that were accepted together, and which of them have been answered. */
final class Job {
    /** What a task takes in memory beside its arguments, with its ticket. */
    private static final int TASK_BYTES = 152;

    /** What each of its calls takes in the market. */
    private static final int CALL_BYTES = 8;

    final long id;
    final List<Task> tasks;

    /** When this leader took it in, or took over. */
    long takenAt;

    /** It is on a majority's disks, so its client may be told. */
    boolean durable;

    /** Its calls are dealt. That may be a moment before it is durable, and then an answer tells its client too. */
    boolean isStarted;

    /** It had ended, and its client lacks some answers. So its run's counts allow for it already. */
    boolean isRepeat;

    /** The calls that its client withdrew before it was durable. */
    final List<Ticket> withdrawn = new ArrayList<>(0);

    /** Or else it withdrew them all. */
    boolean isWithdrawn;

    private final NavigableMap<Integer, Place.Stretch> places = new TreeMap<>();
    private final int size;

    /** The index of each task's first call. */
    private final int[] starts;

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
        size = Task.count(tasks);
        starts = tasks.stream()
                .mapToInt(task -> Objects.requireNonNull(task.ticket()).index())
                .toArray();
        unanswered = size;
        // The ledger has a copy of the arguments too.
        bytes = 2L * added.calls().length + (long) TASK_BYTES * tasks.size() + (long) CALL_BYTES * size;
    }

    int size() {
        return size;
    }

    /** One of its calls. */
    Task task(int index) {
        int found = Arrays.binarySearch(starts, index);
        int row = found >= 0 ? found : -found - 2;
        return tasks.get(row).slice(index - starts[row], index - starts[row] + 1);
    }

    /** Adds the code and the content that its calls name. */
    void addNames(Set<Key> names) {
        for (Task task : tasks) {
            names.add(task.bundle());
            // The calls of a range all name the same.
            for (int i = 0; i < (task.block() instanceof Block.Listed ? task.size() : 1); i++) {
                names.addAll(Envelope.names(task.slice(i, i + 1).arguments()));
            }
        }
    }

    Stream<Ticket> awaited() {
        return IntStream.range(0, size).filter(this::awaits).mapToObj(index -> new Ticket(id, index));
    }

    long bytes() {
        return bytes;
    }

    int unanswered() {
        return unanswered;
    }

    boolean awaits(int index) {
        return isStarted && index >= 0 && index < size() && !answered.get(index);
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
        List<Task> again = answered.isEmpty()
                ? List.of()
                : tasks.stream()
                        .flatMap(task -> task.where(answered::get).stream())
                        .toList();
        answered.clear();
        answered.or(settled);
        discounted.and(settled);
        unanswered = size() - settled.cardinality();
        return again;
    }
}
