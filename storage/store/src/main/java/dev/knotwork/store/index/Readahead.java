package dev.knotwork.store.index;

import dev.knotwork.store.base.Hashes;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Brings the filter lines of a batch into the page cache with many reads at once. A solid-state disk serves dozens in the
 * time of one, but a read that the cache can answer is quicker than handing it to another thread. So this acts only while
 * reads have been slow. The page cache is the machine's, so all stores share one judgement.
 */
final class Readahead {
    private static final int THREADS = 32;
    private static final long SLOW_NANOS = 30_000;

    /** A slow read adds this to the score and a quick one takes 1 off, so the score rises if over 1 read in 9 is slow. */
    private static final int SLOW_POINTS = 8;

    private static final int ACTIVE_SCORE = 256;
    private static final int MAX_SCORE = 4096;
    private static final Executor READERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("store-read").daemon().factory());

    /** Threads may lose each other's updates, which does no harm. */
    private static int score;

    private Readahead() {}

    /** Notes how long the read of one line took, which stands for so many. */
    static void took(long nanos, int reads) {
        if (nanos > SLOW_NANOS) {
            score = Math.min(MAX_SCORE, score + reads * SLOW_POINTS);
        } else if (score > 0) {
            score = Math.max(0, score - reads);
        }
    }

    /** Whether reads have been going to the disk. */
    static boolean isActive() {
        return score >= ACTIVE_SCORE;
    }

    /** Filters in memory need no reads, so nothing would ever tell that the disk is quick again. */
    static boolean isWorthwhile(IndexRun[][] runs) {
        return isActive()
                && Arrays.stream(runs)
                        .flatMap(Arrays::stream)
                        .anyMatch(run -> !run.filter().isInMemory());
    }

    /** The caller holds the store's guard, which covers the readers too, since it waits for them. */
    static void warm(long[] hashes, int count, IndexRun[][] runs) {
        if (count > 1 && isWorthwhile(runs)) {
            CompletableFuture.allOf(IntStream.range(0, Math.min(THREADS, count))
                            .mapToObj(first ->
                                    CompletableFuture.runAsync(() -> read(hashes, first, count, runs), READERS))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    private static void read(long[] hashes, int first, int count, IndexRun[][] runs) {
        try {
            for (int i = first; i < count; i += THREADS) {
                for (IndexRun run : runs[Hashes.partition(hashes[i])]) {
                    run.filter().firstBlock(hashes[i]);
                }
            }
        } catch (IOException _) {
            // The search that follows meets the same error, and reports it.
        }
    }
}
