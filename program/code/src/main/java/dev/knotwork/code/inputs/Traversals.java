package dev.knotwork.code.inputs;

import dev.knotwork.guard.runtime.TableHooks.Order;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tables of arbitrary order that one run of a body goes through. Only the body's own thread uses it. */
public final class Traversals {
    final Order order;

    /** The buckets that it has begun to go through in another order than the usual one. */
    private final Set<Object> reordered = Collections.newSetFromMap(new IdentityHashMap<>(0));

    /** See {@code TableHooks.Listener}. It is null unless the order is backwards. */
    final @Nullable Map<Object, @Nullable Object> successors;

    private @Nullable String first;

    public Traversals(Order order) {
        this.order = order;
        this.successors = order == Order.BACKWARDS ? new IdentityHashMap<>() : null;
    }

    /** Words for the first such table, with the line and the remedy, or null if there was none. */
    public @Nullable String first() {
        return first;
    }

    /** Whether another traversal could tell nothing new. */
    boolean isSettled() {
        return first != null && order == Order.USUAL;
    }

    Order add(Object table, String words) {
        if (first == null) {
            first = words;
        }
        if (order != Order.USUAL && table instanceof Object[]) {
            reordered.add(table);
        }
        return order;
    }

    Order orderOf(Object buckets) {
        return order != Order.USUAL && reordered.contains(buckets) ? order : Order.USUAL;
    }
}
