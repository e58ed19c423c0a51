package dev.knotwork.coordinator.control;

import static java.util.Objects.requireNonNull;

import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.values.call.OutOfTurn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One run's calls that have ended {@link OutOfTurn} with no client to make them again. Once the client is given up, each
 * is dealt in its turn if its {@link Place} tells when that is. Any other waits for code that will never run.
 */
final class StoppedCalls {
    private record Stopped(Task task, @Nullable Place place) {}

    private final Returns returns;
    private final Map<Ticket, Stopped> calls = new LinkedHashMap<>();

    /** Those that have a place, by map, with the lowest index first. Some may have left {@link #calls}. */
    private final Map<Long, Queue<Stopped>> byMap = new HashMap<>();

    private final Set<Ticket> inTurn = new HashSet<>();

    /** How many have ended in their turn, in all and when the others were last tried again. */
    private int made;

    private int madeAtRetry;

    StoppedCalls(Returns returns) {
        this.returns = returns;
    }

    boolean isEmpty() {
        return calls.isEmpty();
    }

    void add(Ticket ticket, Task task, @Nullable Place place) {
        Stopped call = new Stopped(task, place);
        if (calls.putIfAbsent(ticket, call) == null && place != null) {
            byMap.computeIfAbsent(
                            place.map(),
                            _ -> new PriorityQueue<>(Comparator.comparingLong(
                                    each -> requireNonNull(each.place).index())))
                    .add(call);
        }
    }

    void answered(Ticket ticket) {
        if (!calls.isEmpty() || !inTurn.isEmpty()) {
            calls.remove(ticket);
            made += inTurn.remove(ticket) ? 1 : 0;
        }
    }

    List<Task> takeAll() {
        List<Task> all = calls.values().stream().map(Stopped::task).toList();
        calls.clear();
        byMap.clear();
        return all;
    }

    /**
     * The calls to deal now. The rest may have needed only a first answer that is saved by now, so they are tried again
     * less and less often, and once more before they are {@linkplain #takeUnreachable given up}.
     */
    List<Task> takeDue(long unanswered) {
        if (made > madeAtRetry && made >= 2 * madeAtRetry) {
            return retry();
        }
        List<Task> due = new ArrayList<>(0);
        byMap.values().removeIf(queue -> {
            while (!queue.isEmpty() && returns.isDue(requireNonNull(queue.element().place))) {
                Task task = queue.remove().task;
                Ticket ticket = requireNonNull(task.ticket());
                if (calls.remove(ticket) != null) {
                    inTurn.add(ticket);
                    due.add(task.inTurn());
                }
            }
            return queue.isEmpty();
        });
        return made > madeAtRetry && calls.size() == unanswered ? retry() : due;
    }

    /** All of them, if none is due and nothing else is under way. */
    List<Ticket> takeUnreachable(long unanswered) {
        return calls.size() < unanswered
                ? List.of()
                : takeAll().stream().map(task -> requireNonNull(task.ticket())).toList();
    }

    private List<Task> retry() {
        madeAtRetry = made;
        return takeAll();
    }
}
