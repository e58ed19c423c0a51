package dev.knotwork.faults.workload;

import dev.knotwork.Cache;
import dev.knotwork.Knot;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/** Functions that carry on after an exception or an interrupt. In plain Java they meet neither. */
public final class Forgiving {
    /** How many kinds of call {@link #answer} has. */
    public static final int KINDS = 5;

    /** Long enough for a cancelled call to be stopped before it ends. */
    private static final int STEPS = 30;

    private static final long STEP_MILLIS = 100;
    private static final long FALLBACK = -1;

    @Cache
    private static final Map<Long, CompletableFuture<Long>> FUTURES = new ConcurrentHashMap<>();

    @Cache
    private static final Map<Long, Long> VALUES = new ConcurrentHashMap<>();

    private static final class Table {
        static final int ROWS = steps();
    }

    private Forgiving() {}

    /** Calls with the same topic share a callee, and an entry of a cache. */
    @Knot
    public static long answer(long topic, int kind, int user) {
        return user
                + switch (kind) {
                    case 0 -> slow(topic);
                    case 1 -> orFallback(topic);
                    case 2 -> throughFuture(topic);
                    case 3 -> throughCache(topic);
                    default -> Table.ROWS;
                };
    }

    @Knot
    static long slow(long topic) {
        return topic + steps();
    }

    private static int steps() {
        int done = 0;
        try {
            for (; done < STEPS; done++) {
                Thread.sleep(STEP_MILLIS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return done;
    }

    private static long orFallback(long topic) {
        try {
            return slow(topic);
        } catch (RuntimeException | Error _) {
            return FALLBACK;
        }
    }

    private static long throughFuture(long topic) {
        CompletableFuture<Long> mine = new CompletableFuture<>();
        CompletableFuture<Long> known = FUTURES.putIfAbsent(topic, mine);
        if (known == null) {
            try {
                mine.complete(slow(topic));
            } catch (RuntimeException failure) {
                FUTURES.remove(topic, mine);
                mine.completeExceptionally(failure);
            }
        }
        try {
            return (known == null ? mine : known).join();
        } catch (CompletionException _) {
            return FALLBACK;
        }
    }

    private static long throughCache(long topic) {
        Long known = VALUES.get(topic);
        long value = known == null ? orFallback(topic) : known;
        VALUES.put(topic, value);
        return value;
    }
}
