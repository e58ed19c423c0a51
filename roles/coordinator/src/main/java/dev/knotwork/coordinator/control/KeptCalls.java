package dev.knotwork.coordinator.control;

import static java.util.Objects.requireNonNull;

import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.RunMessage.Reached;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run's calls that wait until their client has {@link Reached} them. They stay accepted, so they outlast it. Whatever
 * is not kept here is answered as stopped, and is then the client's to send again.
 */
final class KeptCalls {
    private static final int MOST_CALLS = 65_536;
    private static final int MOST_MAPS = 64;

    /** A map of which nothing is heard for so long has been left. A dead client's link closes sooner. */
    private static final long LEASE_NANOS = 10_000_000_000L;

    private static final class Waiting {
        final Map<Long, Task> calls = new HashMap<>();
        long reached = -1;
        long heardAt;

        /** How many calls have been dealt in their turn, in all and when the others were last tried again. */
        long turns;

        long turnsAtRetry;
    }

    /** Least recently heard of first. */
    private final SequencedMap<Long, Waiting> maps = new LinkedHashMap<>();

    private int size;

    int size() {
        return size;
    }

    /** Takes a call that has stopped, if it can, and has it dealt at once if its turn has come. */
    boolean add(Task task, Place place, Consumer<List<Task>> dealer) {
        Waiting map = maps.get(place.map());
        if (map == null || place.index() < map.reached) {
            return false;
        }
        if (place.index() == map.reached) {
            map.turns++;
            dealer.accept(List.of(task.inTurn()));
            return true;
        }
        Task same = map.calls.get(place.index());
        if (same != null || size == MOST_CALLS) {
            return same != null && requireNonNull(same.ticket()).equals(task.ticket());
        }
        map.calls.put(place.index(), task);
        size++;
        return true;
    }

    void remove(Ticket ticket, @Nullable Place place) {
        Waiting map = place == null ? null : maps.get(place.map());
        if (place != null && map != null) {
            Task task = map.calls.get(place.index());
            if (task != null && ticket.equals(task.ticket())) {
                map.calls.remove(place.index());
                size--;
            }
        }
    }

    /** The calls to deal now. The later ones may have needed only a first answer that is saved by now. */
    List<Task> reach(long id, long index, long now) {
        Waiting map = maps.get(id);
        if (map == null) {
            if (maps.size() >= MOST_MAPS && !dropIdleMap()) {
                return List.of();
            }
            map = new Waiting();
        }
        maps.putLast(id, map);
        map.heardAt = now;
        if (index <= map.reached) {
            return List.of();
        }
        map.reached = index;
        List<Task> due = new ArrayList<>(0);
        Task next = map.calls.remove(index);
        if (next != null) {
            due.add(next.inTurn());
        }
        if (map.turns > 0 && map.turns >= 2 * map.turnsAtRetry) {
            map.turnsAtRetry = map.turns;
            map.calls.entrySet().stream().sorted(Map.Entry.comparingByKey()).forEach(each -> due.add(each.getValue()));
            map.calls.clear();
        }
        map.turns += next == null ? 0 : 1;
        size -= due.size();
        return due;
    }

    private boolean dropIdleMap() {
        for (var all = maps.values().iterator(); all.hasNext(); ) {
            if (all.next().calls.isEmpty()) {
                all.remove();
                return true;
            }
        }
        return false;
    }

    /** Hands over the calls of the maps that no client attends to any longer. */
    void release(boolean hasClient, long now, StoppedCalls stopped) {
        while (!maps.isEmpty() && (!hasClient || now - maps.firstEntry().getValue().heardAt >= LEASE_NANOS)) {
            var left = maps.pollFirstEntry();
            Waiting map = left.getValue();
            map.calls.forEach((index, task) ->
                    stopped.add(requireNonNull(task.ticket()), task, new Place(left.getKey(), index, map.reached)));
            size -= map.calls.size();
        }
    }
}
