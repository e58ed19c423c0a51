package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.relay.Market;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Deals one run's top-level calls to hubs in order, and steals between hubs when it has none left. */
final class Dealer {
    /** A queue counts as a backlog once it has lasted this long, since every worker is told of each change. */
    private static final long BACKLOG_NANOS = 100_000_000;

    /** How long calls may stay set aside for one hub, which may have stopped asking for them. */
    private static final long STRETCH_NANOS = 2_000_000_000;

    private final Market market;
    private final Undealt queue;
    private long backlogAt = Long.MAX_VALUE;
    private long regroupAt;
    private long due;

    Dealer(long run, Predicate<Task> unanswered, Predicate<Link> isLate) {
        this.market = new Market(run, isLate);
        this.queue = new Undealt(unanswered);
    }

    boolean hasBacklog(long now) {
        return now >= backlogAt;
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

    void demand(Link hub, Demand demand, long now) {
        market.demand(hub, demand, now);
        due = 0;
    }

    void answered(Ticket ticket) {
        market.answered(ticket);
    }

    void closed(Link hub) {
        queue.release(hub);
        putBack(market.closed(hub));
    }

    /** Deals a quiet hub's calls again. Whoever answers first ends each. */
    void recall(Link hub) {
        queue.release(hub);
        putBack(market.recall(hub));
    }

    /** Some hub has become late, or has been heard again. */
    void reconsider() {
        due = 0;
    }

    /** Takes tasks that a hub gave up. A stolen call that finds no taker is dropped, and its victim takes it back. */
    void given(Link hub, List<Task> tasks, Predicate<Link> hasWorkers) {
        boolean asked = market.gave(hub, tasks.size());
        Map<Boolean, List<Task>> topLevel =
                market.takeBack(hub, tasks).stream().collect(Collectors.partitioningBy(task -> task.ticket() != null));
        List<Task> stolen = market.deal(topLevel.getOrDefault(false, List.of()), hub);
        if (asked) {
            market.force(stolen, other -> other != hub && hasWorkers.test(other));
        }
        putBack(market.deal(topLevel.getOrDefault(true, List.of()), hub));
    }

    /** Returns when to call it again. */
    long tick(long now) {
        if (now >= due) {
            market.tick(now);
            deal(now);
            if (queue.isEmpty()) {
                market.steal(0, now);
                backlogAt = Long.MAX_VALUE;
            } else {
                backlogAt = Math.min(backlogAt, now + BACKLOG_NANOS);
            }
            due = market.tick(now);
        }
        return hasBacklog(now) ? due : Math.min(due, backlogAt);
    }

    private void deal(long now) {
        int want = market.totals().want();
        if (want > 0 && queue.free() > want && now < regroupAt) {
            market.dealEach((hub, count) -> queue.takeFor(hub, count, market.size()));
        } else if (want > 0) {
            regroupAt = now + STRETCH_NANOS;
            putBack(market.deal(queue.take(want), null));
        }
    }
}
