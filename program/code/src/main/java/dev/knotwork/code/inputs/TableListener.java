package dev.knotwork.code.inputs;

import dev.knotwork.guard.runtime.TableHooks;
import dev.knotwork.guard.runtime.TableHooks.Order;
import dev.knotwork.guard.runtime.TableHooks.Table;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Passes each traversal of a table on a worker to the {@link ClientOrders} of the program that the thread serves. */
final class TableListener implements TableHooks.Listener {
    /** The threads that are in the middle of a report. Handling one may go through further tables. */
    private final Set<Thread> busy = ConcurrentHashMap.newKeySet();

    private TableListener() {}

    static void install() {
        TableListener listener = new TableListener();
        var _ = listener.traversing(Table.DRAWN, listener, null); // It loads the classes that come before the check.
        TableHooks.install(listener);
    }

    @Override
    public Order traversing(Table kind, Object table, @Nullable Object key) {
        Thread thread = Thread.currentThread();
        Machine machine = Machine.of(thread.getContextClassLoader());
        if (machine == null || !busy.add(thread)) {
            return Order.USUAL;
        }
        try {
            return machine.orders.traversing(kind, table, key);
        } finally {
            busy.remove(thread);
        }
    }

    @Override
    public Order orderOf(Object buckets) {
        Traversals body = ofThisThread();
        return body == null ? Order.USUAL : body.orderOf(buckets);
    }

    @Override
    public @Nullable Map<Object, @Nullable Object> successors() {
        Traversals body = ofThisThread();
        return body == null ? null : body.successors;
    }

    private @Nullable Traversals ofThisThread() {
        Thread thread = Thread.currentThread();
        Machine machine = Machine.of(thread.getContextClassLoader());
        return machine == null || busy.contains(thread) ? null : machine.call.traversals();
    }
}
