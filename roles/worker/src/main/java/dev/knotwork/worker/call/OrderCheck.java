package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.ClientOrders;
import dev.knotwork.guard.runtime.TableHooks;
import dev.knotwork.guard.runtime.TableHooks.Order;
import dev.knotwork.values.call.Received;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a result of one function that depends on the order of a table which {@link ClientOrders} has picked out.
 *
 * <p>That order is the same on every worker, but plain Java draws it at each start. Most functions that go through such a
 * table do not depend on its order, so they cannot all be refused. Instead the body is run again in other orders, and its
 * callees are then already saved.
 */
final class OrderCheck {
    /**
     * Once this many calls in a row have passed on a worker, only one in {@link #SAMPLE} is checked there. That is only for a
     * caller which has the workers' order, and so gets its own JVM's answer either way.
     */
    private static final int TRUSTED_AFTER = 1000;

    private static final int SAMPLE = 32;

    private final Function function;

    /** A count that a race loses does no harm. */
    private long calls;

    /** A call that has returned. */
    @SuppressWarnings("ArrayRecordComponent") // They are only carried.
    record Ended(byte[] arguments, @Nullable Object result, byte[] outcome) {}

    OrderCheck(Function function) {
        this.function = function;
    }

    /** @param table words for the one that the call went through */
    void confirm(UserStrand strand, String table, Ended call) {
        if (!isForClient() && calls++ >= TRUSTED_AFTER && calls % SAMPLE != 0) {
            return;
        }
        boolean differs =
                !repeats(strand, call, Order.BACKWARDS) || (isForClient() && !repeats(strand, call, Order.SHIFTED));
        // A function that differs from itself in the same order has a race, which is allowed.
        if (differs && repeats(strand, call, Order.USUAL)) {
            calls = 0;
            throw new KnotworkException("The result of " + function.label() + " depends on the order of " + table);
        }
    }

    private boolean repeats(UserStrand strand, Ended call, Order order) {
        Received received = function.routine.signature().receive(call.arguments);
        BodyScope scope = new BodyScope(function, strand.frame);
        scope.order = order;
        strand.frame.hasStartedOver = true;
        Object again;
        TableHooks.addReordering(1);
        try {
            again = Body.runToEnd(strand, function, received, scope);
        } catch (Throwable _) {
            return false;
        } finally {
            TableHooks.addReordering(-1);
        }
        // Hash tables that were filled in another order are encoded differently. A client can also tell linked ones
        // apart.
        return (isForClient() ? received.areAlike(call.result, again) : Objects.deepEquals(call.result, again))
                || Arrays.equals(call.outcome, received.encodeResult(again));
    }

    private boolean isForClient() {
        return function.dispatcher.machine().orders.isForClient();
    }
}
