package dev.knotwork.worker.core;

import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.values.KeyTable;
import dev.knotwork.values.Prefetch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Brings into the processor's cache all that the scheduler will touch for a batch of answers.
 *
 * <p>A round trip after its claim or its commit, nothing of a call is in the cache any more, and each object is found
 * through the one before: the call, its requests, and then their frames and threads. Misses overlap only while the
 * processor guesses its branches right, and it cannot guess a branch on an object that has yet to arrive. So each pass
 * goes one link further along the chain for the whole batch, and branches only on what an earlier pass has read.
 */
final class CallPrefetcher {
    private final KeyTable<Call> table;
    private final @Nullable Call[] found = new Call[MessageBatch.CAPACITY];

    CallPrefetcher(KeyTable<Call> table) {
        this.table = table;
    }

    void prefetch(MessageBatch batch) {
        long sum = 0;
        for (int i = 0; i < batch.size(); i++) {
            sum += table.prefetch(batch.low(i));
        }
        int count = 0;
        for (int i = 0; i < batch.size(); i++) {
            Call call = batch.kind(i) == MessageBatch.NO_KEY ? null : table.get(batch.high(i), batch.low(i));
            if (call != null) {
                found[count++] = call;
                sum += call.prefetchWhole();
            }
        }
        for (int i = 0; i < count; i++) {
            sum += firstRequestAndResult(found[i]);
        }
        for (int i = 0; i < count; i++) {
            sum += waiters(found[i]);
        }
        Arrays.fill(found, 0, count, null);
        Prefetch.keep(sum);
    }

    private static long firstRequestAndResult(@Nullable Call call) {
        if (call == null || call.waiters == null) {
            return 0;
        }
        long sum = call.waiters.prefetchWhole();
        if (call.state != Call.State.ASKED) {
            sum += call.callee.prefetch(call.key()) + (call.result == null ? 0 : call.result.length);
        }
        return sum;
    }

    private static long waiters(@Nullable Call call) {
        Request first = call == null ? null : call.waiters;
        if (call == null || first == null) {
            return 0;
        }
        // A claim is mostly answered with a grant, which needs little.
        long sum = call.state == Call.State.ASKED ? first.frame.prefetchWhole() : first.prefetch();
        return first.nextOfCall == null ? sum : sum + first.nextOfCall.prefetch();
    }
}
