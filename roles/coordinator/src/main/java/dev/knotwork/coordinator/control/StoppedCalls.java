package dev.knotwork.coordinator.control;

import static java.util.Objects.requireNonNull;

import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.values.call.OutOfTurn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run's calls that have ended {@link OutOfTurn}, and wait here for their turn. They stay accepted, so they outlast
 * their client. While that attends to a map it says whose turn it is. Once it is given up, {@link Returns} tells that from a
 * call's {@link Place}. A call with no place then waits for code that will never run.
 */
final class StoppedCalls {
    private static final int MOST_ATTENDED_CALLS = 65_536;
    private static final int MOST_ATTENDED_MAPS = 64;

    /** A map of which nothing is heard for so long has been left. A dead client's link closes sooner. */
    private static final long LEASE_NANOS = 10_000_000_000L;

    /** Stands for no place. Its turn never comes. */
    private static final Place NOWHERE = new Place(0, Long.MAX_VALUE, 0);

    private record Stopped(Task task, Ticket ticket, Place place) {}

    private static final Comparator<Stopped> IN_ORDER = Comparator.<Stopped>comparingLong(call -> call.place.index())
            .thenComparingLong(call -> call.ticket.job())
            .thenComparingInt(call -> call.ticket.index());

    /** The others may have needed only a first answer that a turn has saved, so they are tried again, less and less often. */
    private static final class Turns {
        long ended;
        long endedAtRetry;

        /** @param isLast they would otherwise be given up */
        boolean takeRetry(boolean isLast) {
            boolean isDue = ended > endedAtRetry && (isLast || ended >= 2 * endedAtRetry);
            endedAtRetry = isDue ? ended : endedAtRetry;
            return isDue;
        }
    }

    private static final class Waiting {
        final NavigableSet<Stopped> calls = new TreeSet<>(IN_ORDER);
        final Turns turns = new Turns();
        long reached = -1;
        long heardAt;
    }

    private final Returns returns;
    private final Consumer<List<Task>> dealer;
    private final Map<Ticket, Stopped> calls = new HashMap<>();
    private final Map<Long, Waiting> maps = new LinkedHashMap<>();

    /** Those of the maps that the client attends to, least recently heard of first. */
    private final SequencedMap<Long, Waiting> attended = new LinkedHashMap<>();

    /** The other maps count their turns together. */
    private final Turns unattended = new Turns();

    private final Map<Ticket, Turns> inTurn = new HashMap<>();

    /** @param dealer may be given an empty list */
    StoppedCalls(Returns returns, Consumer<List<Task>> dealer) {
        this.returns = returns;
        this.dealer = dealer;
    }

    /** How many wait for their client. */
    int attended() {
        return calls.isEmpty()
                ? 0
                : attended.values().stream().mapToInt(map -> map.calls.size()).sum();
    }

    /** Takes a call that has stopped, if its client will say when it has its turn. If not, the client must send it again. */
    boolean addAttended(Task task, @Nullable Place place) {
        Waiting map = place == null ? null : attended.get(place.map());
        if (place == null || map == null || place.index() < map.reached || !Task.isAhead(task.routine())) {
            return false;
        }
        if (place.index() == map.reached) {
            dealer.accept(List.of(giveTurn(task, map.turns)));
        } else if (calls.size() < MOST_ATTENDED_CALLS) {
            add(task, place);
        } else {
            return calls.containsKey(task.ticket());
        }
        return true;
    }

    /** Takes a call that has stopped with no client to send it again. */
    void add(Task task, @Nullable Place place) {
        Stopped call = new Stopped(task, requireNonNull(task.ticket()), place == null ? NOWHERE : place);
        if (calls.putIfAbsent(call.ticket, call) == null) {
            maps.computeIfAbsent(call.place.map(), _ -> new Waiting()).calls.add(call);
        }
    }

    void answered(Ticket ticket) {
        Stopped call = calls.isEmpty() ? null : calls.remove(ticket);
        if (call != null) {
            requireNonNull(maps.get(call.place.map())).calls.remove(call);
        }
        Turns turns = inTurn.isEmpty() ? null : inTurn.remove(ticket);
        if (turns != null) {
            turns.ended++;
        }
    }

    /** The client has come to an index of a map. */
    void reach(long id, long index, long now) {
        if (!attended.containsKey(id) && attended.size() >= MOST_ATTENDED_MAPS && !leaveIdleMap()) {
            return;
        }
        Waiting map = maps.computeIfAbsent(id, _ -> new Waiting());
        boolean isNews = attended.putLast(id, map) == null || index > map.reached;
        map.heardAt = now;
        if (!isNews) {
            return;
        }
        map.reached = Math.max(map.reached, index);
        boolean isRetry = map.turns.takeRetry(false);
        List<Task> due = new ArrayList<>(0);
        while (!map.calls.isEmpty() && (isRetry || map.calls.first().place.index() <= map.reached)) {
            Stopped call = takeFirst(map);
            due.add(call.place.index() == map.reached ? giveTurn(call.task, map.turns) : call.task);
        }
        dealer.accept(due);
    }

    private boolean leaveIdleMap() {
        var idle = attended.entrySet().stream()
                .filter(map -> map.getValue().calls.isEmpty())
                .findFirst();
        idle.ifPresent(map -> leave(map.getKey()));
        return idle.isPresent();
    }

    /** Notes which maps the client has left. Returns whether any call waits in such a map. */
    boolean expire(boolean hasClient, long now) {
        while (!attended.isEmpty() && (!hasClient || now - attended.firstEntry().getValue().heardAt >= LEASE_NANOS)) {
            leave(attended.firstEntry().getKey());
        }
        return calls.size() > attended();
    }

    private void leave(long id) {
        if (requireNonNull(attended.remove(id)).calls.isEmpty()) {
            maps.remove(id);
        }
    }

    /** Tries the calls of the maps that have been left again. */
    void retry() {
        dealer.accept(takeLeft().stream().map(Stopped::task).toList());
    }

    /**
     * Deals what is due, now that the client is given up. If none is, and nothing else is under way, it takes and returns all.
     *
     * @param unanswered how many calls the run has left
     */
    List<Ticket> dealDue(long unanswered) {
        if (unattended.takeRetry(false)) {
            retry();
            return List.of();
        }
        List<Task> due = new ArrayList<>(0);
        maps.values().removeIf(map -> {
            while (!map.calls.isEmpty() && isDue(map.calls.first().place, map)) {
                due.add(giveTurn(takeFirst(map).task, unattended));
            }
            return map.calls.isEmpty();
        });
        dealer.accept(due);
        if (calls.size() == unanswered && unattended.takeRetry(true)) {
            retry();
        }
        return calls.size() < unanswered
                ? List.of()
                : takeLeft().stream().map(Stopped::ticket).toList();
    }

    private boolean isDue(Place place, Waiting map) {
        return returns.isDue(new Place(place.map(), place.index(), Math.max(place.reached(), map.reached)));
    }

    void clear() {
        calls.clear();
        maps.clear();
        attended.clear();
        inTurn.clear();
    }

    private List<Stopped> takeLeft() {
        List<Stopped> all = new ArrayList<>();
        maps.entrySet().removeIf(map -> {
            boolean isLeft = !attended.containsKey(map.getKey());
            while (isLeft && !map.getValue().calls.isEmpty()) {
                all.add(takeFirst(map.getValue()));
            }
            return isLeft;
        });
        return all;
    }

    private Stopped takeFirst(Waiting map) {
        Stopped call = map.calls.removeFirst();
        calls.remove(call.ticket);
        return call;
    }

    private Task giveTurn(Task task, Turns turns) {
        inTurn.put(requireNonNull(task.ticket()), turns);
        return task.inTurn();
    }
}
