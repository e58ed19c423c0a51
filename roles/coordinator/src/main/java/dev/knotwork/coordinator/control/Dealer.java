package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.relay.Market;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Deals one run's top-level calls to hubs in order, and steals between hubs when it has none left.
 *
 * <p>New calls wait here until a hub wants them. Lost calls do not: a worker whose slots are all in long calls wants
 * nothing, yet has new calls queued for the next free slot. So lost calls go out at once, to take the front of those
 * queues. Those that may have been running get extra slots there.
 *
 * <p>The hubs tell a new control leader which calls they have. Those that were lost along with the old one are the oldest of
 * the rest, but a worker that asks for many could take them all and queue them for long. So it treats the oldest few for each
 * slot as lost, which spreads them over every worker.
 */
final class Dealer {
    /** A queue counts as a backlog once it has lasted this long, since every worker is told of each change. */
    private static final long BACKLOG_NANOS = 100_000_000;

    /** How long calls may stay set aside for one hub, which may have stopped asking for them. */
    private static final long STRETCH_NANOS = 2_000_000_000;

    /** How long a hub that has handed lost calls back is given none that it does not ask for. */
    private static final long DECLINED_NANOS = 200_000_000;

    /** The longest that a new leader waits for every hub to say what it wants, before it deals a run that it has inherited. */
    private static final long GATHER_NANOS = 100_000_000;

    /** How many of such a run's oldest calls count as lost, for each slot. Those that are still running cost little. */
    private static final int PRESUMED_LOST = 4;

    private final Market market;
    private final ToIntFunction<Link> slots;
    private final Map<Link, Long> declinedUntil = new HashMap<>();
    private final Undealt queue;
    private long backlogAt = Long.MAX_VALUE;
    private long regroupAt;
    private long due;

    /** Gives the slots of all hubs, for as long as an inherited run has not been dealt. */
    private @Nullable IntSupplier allSlots;

    private long gatheredAt = Long.MAX_VALUE;

    /** @param slots how many a hub has */
    Dealer(long run, Function<Task, List<Task>> unanswered, Predicate<Link> isLate, ToIntFunction<Link> slots) {
        this.slots = slots;
        this.market = new Market(run, isLate, slots);
        this.queue = new Undealt(task -> market.undealt(unanswered.apply(task)));
    }

    /** The calls that it has been given may have been dealt by an earlier leader. */
    void inherit(IntSupplier allSlots) {
        this.allSlots = allSlots;
    }

    boolean hasBacklog(long now) {
        return now >= backlogAt;
    }

    /** How many calls are with hubs and workers. */
    int dealt() {
        return market.dealt();
    }

    void add(List<Task> tasks) {
        queue.add(tasks);
        due = 0;
    }

    /** Queues calls that have been dealt before, ahead of the rest. */
    void putBack(List<Task> tasks) {
        queue.putBack(tasks);
        due = 0;
    }

    /** Deals a call as if it were lost, since calls that were sent early may keep every worker from asking for it. */
    void urge(Task task) {
        if (!market.isDealt(task) && queue.remove(Objects.requireNonNull(task.ticket()))) {
            putBack(List.of(task.after(Loss.NO_DEATH, 0)));
        }
    }

    void demand(Link hub, Demand demand, long now) {
        market.demand(hub, demand, now);
        due = 0;
    }

    /** A hub has had these from an earlier leader. They are passed over when their turn in the queue comes. */
    void inherited(List<Task> tasks, Link hub) {
        market.undealt(tasks).forEach(task -> market.assigned(task, hub));
    }

    void assigned(Task task, Link hub) {
        market.assigned(task, hub);
    }

    /** Returns whether the call was with a hub. */
    boolean answered(Ticket ticket) {
        return market.answered(ticket);
    }

    void closed(Link hub) {
        queue.release(hub);
        declinedUntil.remove(hub);
        putBack(market.closed(hub, Loss.NO_DEATH));
    }

    /** Deals a quiet hub's calls again. Whoever answers first ends each. */
    void recall(Link hub) {
        queue.release(hub);
        putBack(market.recall(hub, Loss.NO_DEATH));
    }

    /** Some hub has become late, or has been heard again. */
    void reconsider() {
        due = 0;
    }

    /** Takes tasks that a hub gave up. A stolen call that finds no taker is dropped, and its victim takes it back. */
    void given(Link hub, List<Task> tasks, long now) {
        boolean asked = market.gave(hub, Task.count(tasks));
        // A lost call that an earlier leader dealt is in the queue too, but perhaps far back.
        List<Task> unknown = market.undealt(tasks.stream()
                .filter(task -> task.lost() && task.ticket() != null)
                .toList());
        Map<Boolean, List<Task>> topLevel =
                market.takeBack(hub, tasks).stream().collect(Collectors.partitioningBy(task -> task.ticket() != null));
        List<Task> stolen = market.deal(topLevel.getOrDefault(false, List.of()), hub);
        if (asked) {
            market.force(stolen, other -> other != hub && slots.applyAsInt(other) > 0);
        }
        putBack(market.deal(topLevel.getOrDefault(true, List.of()), hub));
        putBack(unknown);
        if (!asked && tasks.stream().anyMatch(Task::lost)) {
            declinedUntil.put(hub, now + DECLINED_NANOS);
        }
    }

    /** Returns when to call it again. */
    long tick(long now) {
        if (allSlots != null) {
            gatheredAt = Math.min(gatheredAt, now + GATHER_NANOS);
            int heard = market.weigh(slots);
            if (now < gatheredAt && heard < allSlots.getAsInt()) {
                return gatheredAt;
            }
            allSlots = null;
            List<Task> oldest = Task.singles(queue.take(PRESUMED_LOST * heard));
            putBack(IntStream.range(0, oldest.size())
                    .mapToObj(i -> oldest.get(i).after(Loss.NO_DEATH, i / heard))
                    .toList());
        }
        if (now >= due) {
            market.tick(now);
            queue.tick(now);
            dealLost(now);
            deal(now);
            if (queue.isEmpty()) {
                market.steal(0, now);
                backlogAt = Long.MAX_VALUE;
            } else {
                backlogAt = Math.min(backlogAt, now + BACKLOG_NANOS);
            }
            due = Math.min(market.tick(now), queue.hasLost() ? now + DECLINED_NANOS : Long.MAX_VALUE);
        }
        return hasBacklog(now) ? due : Math.min(due, backlogAt);
    }

    private void dealLost(long now) {
        if (queue.hasLost()) {
            List<Task> unwanted = market.deal(queue.takeLost(), null);
            putBack(market.forceByWeight(
                    unwanted, hub -> now < declinedUntil.getOrDefault(hub, 0L) ? 0 : slots.applyAsInt(hub)));
        }
    }

    private void deal(long now) {
        int want = market.totals().want();
        if (want > 0 && queue.free() > want && now < regroupAt) {
            market.dealEach((hub, count) -> queue.takeFor(hub, count, market.size()));
            // A stretch gives less than it was asked for if its calls have been withdrawn meanwhile.
            want = market.totals().want();
        }
        if (want > 0) {
            regroupAt = now + STRETCH_NANOS;
            putBack(market.deal(queue.take(want), null));
        }
    }
}
