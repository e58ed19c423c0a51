package dev.knotwork.worker.call;

import dev.knotwork.worker.core.Attempt;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds back the time of items that run ahead of their turn, for {@link LongCalls}. Plain Java may never reach them. */
final class UnreachedTimes {
    private final Map<Attempt, Map<ItemOrder.Place, Long>> held = new HashMap<>();

    void beginLook() {
        held.keySet().removeIf(Attempt::isUnwanted);
    }

    void forget(Attempt frame) {
        held.remove(frame);
    }

    /**
     * The time to charge now: this if its item is due, and that of all which have become due.
     *
     * @param place null for a body's own code
     */
    long charge(Attempt frame, ItemOrder.@Nullable Place place, long nanos) {
        if (place != null && !place.isDue()) {
            held.computeIfAbsent(frame, _ -> new HashMap<>()).merge(place, nanos, Long::sum);
            return 0;
        }
        long due = nanos;
        for (var items = held.getOrDefault(frame, Map.of()).entrySet().iterator(); items.hasNext(); ) {
            Map.Entry<ItemOrder.Place, Long> item = items.next();
            if (item.getKey().isDue()) {
                due += item.getValue();
                items.remove();
            }
        }
        return due;
    }
}
