package dev.knotwork.worker.core;

import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.values.KeyTable;
import dev.knotwork.values.Prefetch;
import org.jspecify.annotations.Nullable;

/**
 * Brings into the processor's cache all that the scheduler will touch for a batch of calls.
 *
 * <p>Whatever it hears of was written by another core, or has left the cache during a round trip, and each object is
 * found through the one before. Misses overlap only in a short loop that does not branch on what has yet to arrive. So
 * each pass goes one link further along the chain for the whole batch, and does nothing else.
 */
final class CallPrefetcher {
    private static final int WAITERS_PER_CALL = 4;

    private final KeyTable<Call> table;

    private final RowCalls rows;

    CallPrefetcher(KeyTable<Call> table, RowCalls rows) {
        this.rows = rows;
        this.table = table;
    }

    /** Reads what opening these requests will need. Anything else in the array is passed over. */
    void beforeOpening(@Nullable Object[] requests) {
        long sum = 0;
        for (Object each : requests) {
            if (each instanceof Request request) {
                sum += request.prefetchWhole();
            }
        }
        for (Object each : requests) {
            if (each instanceof Request request) {
                sum += request.key.low() + request.frame.prefetchWhole();
            }
        }
        for (Object each : requests) {
            if (each instanceof Request request) {
                sum += table.prefetch(request.key)
                        + rows.prefetch(request.key)
                        + request.callee.prefetchToOpen(request.key.low());
            }
        }
        for (Object each : requests) {
            if (each instanceof Request request && table.guess(request.key.low()) instanceof Call call) {
                sum += call.prefetchWhole() + call.prefetchWaiters();
            }
        }
        Prefetch.keep(sum);
    }

    /** @param passedOver a bit for each message that needs none of this */
    void beforeReceiving(MessageBatch batch, long passedOver) {
        int[] indexes = new int[batch.size() - Long.bitCount(passedOver)];
        if (indexes.length == 0) {
            return;
        }
        long sum = 0;
        long left = ~passedOver;
        for (int i = 0; i < indexes.length; i++, left &= left - 1) {
            indexes[i] = Long.numberOfTrailingZeros(left);
            sum += table.prefetch(batch.low(indexes[i]));
        }
        @Nullable Object[] calls = new Object[indexes.length];
        for (int i = 0; i < calls.length; i++) {
            calls[i] = table.guess(batch.low(indexes[i]));
        }
        for (Object each : calls) {
            if (each instanceof Call call) {
                sum += call.prefetchWhole() + call.prefetchWaiters();
            }
        }
        @Nullable Object[] waiters = new Object[WAITERS_PER_CALL * calls.length];
        int count = 0;
        for (Object each : calls) {
            if (each instanceof Call call) {
                count = call.copyWaiters(waiters, count);
            }
        }
        for (int i = 0; i < count; i++) {
            if (waiters[i] instanceof Request request) {
                sum += request.prefetchWhole();
            }
        }
        for (int i = 0; i < calls.length; i++) {
            if (batch.kind(indexes[i]) != MessageBatch.GRANTED && calls[i] instanceof Call call) {
                sum += call.callee.prefetch(call.key()) + (call.result == null ? 0 : call.result.length);
            }
        }
        for (Object each : calls) {
            if (each instanceof Call call && call.result != null) {
                sum += Prefetch.lines(call.result);
            }
        }
        for (int i = 0; i < count; i++) {
            if (waiters[i] instanceof Request request) {
                sum += request.frame.prefetchWhole() + request.prefetchSiblings();
            }
        }
        Prefetch.keep(sum);
    }
}
