package dev.knotwork.store.index;

import dev.knotwork.store.base.Hashes;
import dev.knotwork.values.Prefetch;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tests a whole batch of hashes against the filters of the runs. It takes one filter at a time, so that many cache
 * misses overlap and the filter's pages stay translated. That is a third cheaper than taking one hash at a time.
 */
final class BloomBatchProbe {
    // Scratch for one batch: its hashes by partition, where each partition ends, and each hash's number in the batch.
    private final int[] ends = new int[Hashes.PARTITIONS + 1];
    private long[] sorted = new long[0];
    private int[] numbers = new int[0];
    private boolean[] passed = new boolean[0];

    /** The numbers of the hashes that need a test. */
    private int[] unknown = new int[0];

    /** For each hash, whether some run may hold it. The answer is good until the next call. */
    boolean[] test(long[] hashes, int count, IndexRun[][] runs, @Nullable AbsentHashes absent) throws IOException {
        if (sorted.length < count) {
            sorted = new long[hashes.length];
            numbers = new int[hashes.length];
            passed = new boolean[hashes.length];
            unknown = new int[hashes.length];
        }
        Arrays.fill(passed, 0, count, false);
        int tests = 0;
        for (int i = 0; i < count; i++) {
            unknown[tests] = i;
            tests += absent != null && absent.contains(hashes[i]) ? 0 : 1;
        }
        sort(hashes, tests);
        Readahead.warm(sorted, tests, runs);
        for (int partition = 0, from = 0; partition < Hashes.PARTITIONS; partition++) {
            int to = ends[partition];
            for (IndexRun run : runs[partition]) {
                for (int at = from; at < to; at += Index.WINDOW) {
                    test(run.filter(), at, Math.min(to, at + Index.WINDOW));
                }
            }
            from = to;
        }
        return passed;
    }

    private void test(RunFilter filter, int from, int to) throws IOException {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += filter.prefetch(sorted[i]);
        }
        Prefetch.keep(sum);
        for (int i = from; i < to; i++) {
            if (filter.firstBlock(sorted[i]) >= 0) {
                passed[numbers[i]] = true;
            }
        }
    }

    /** A counting sort of the unknown hashes, which leaves the end of each partition in {@link #ends}. */
    private void sort(long[] hashes, int count) {
        Arrays.fill(ends, 0);
        for (int i = 0; i < count; i++) {
            ends[Hashes.partition(hashes[unknown[i]]) + 1]++;
        }
        for (int partition = 1; partition < ends.length; partition++) {
            ends[partition] += ends[partition - 1];
        }
        for (int i = 0; i < count; i++) {
            long hash = hashes[unknown[i]];
            int at = ends[Hashes.partition(hash)]++;
            sorted[at] = hash;
            numbers[at] = unknown[i];
        }
    }
}
