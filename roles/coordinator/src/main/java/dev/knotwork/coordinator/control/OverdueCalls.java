package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Overdue;
import dev.knotwork.protocol.relay.Market;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One run's lost calls that workers have offered, because no slot of theirs came free. Each goes to whichever worker
 * first has room, and all others are first told to let go.
 */
final class OverdueCalls {
    private static final long KEPT_NANOS = 5 * Overdue.REPEAT_NANOS / 2;

    private record Offer(Task task, Link hub, long until) {}

    private final long run;
    private final Map<Task.Name, Offer> offers = new LinkedHashMap<>();

    OverdueCalls(long run) {
        this.run = run;
    }

    boolean isEmpty() {
        return offers.isEmpty();
    }

    void add(Link hub, List<Task> tasks, long now) {
        tasks.forEach(task -> offers.put(task.name(), new Offer(task, hub, now + KEPT_NANOS)));
    }

    /** Its workers' calls are being dealt again anyway. */
    void closed(Link hub) {
        offers.values().removeIf(offer -> offer.hub() == hub);
    }

    /** Deals as many as are wanted, of the lowest ranks. */
    void deal(Market market, long now) {
        offers.values().removeIf(offer -> now >= offer.until());
        int want = offers.isEmpty() ? 0 : market.totals().want();
        if (want == 0) {
            return;
        }
        List<Task> first = offers.values().stream()
                .map(Offer::task)
                .sorted(Comparator.comparingInt(Task::rank))
                .limit(want)
                .toList();
        first.forEach(task -> offers.remove(task.name()));
        Market.inMessages(first).forEach(some -> market.tellAll(new Overdue(run, some)));
        market.deal(first, null);
    }
}
