package dev.knotwork.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.HeldNames;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ContainedFailuresTest {
    private final List<Key> reads = new ArrayList<>();

    /** The records are there, but cannot be read. */
    private boolean isOutOfReach;

    private final ChunkStore forgotten = new ChunkStore() {
        @Override
        public CompletableFuture<byte[]> read(Key key) {
            reads.add(key);
            return isOutOfReach
                    ? CompletableFuture.failedFuture(new KnotworkException("It is out of reach."))
                    : new CompletableFuture<>();
        }

        @Override
        public CompletableFuture<Boolean> has(Key key) {
            return CompletableFuture.completedFuture(isOutOfReach);
        }

        @Override
        public CompletableFuture<?> write(Key key, byte[] chunk) {
            throw new UnsupportedOperationException();
        }
    };

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void noForgottenFailureIsWaitedFor() {
        ContainedFailures failures = new ContainedFailures();
        failures.add(IntStream.rangeClosed(1, 100).mapToObj(n -> new Key(n, n)).toList());
        List<String> lines = new ArrayList<>();

        failures.list(forgotten, lines::add);

        assertThat(reads).hasSize(100);
        assertThat(lines.getLast()).startsWith("  100 that can no longer be shown");
    }

    @Test
    void onlyOneFailedReadIsWaitedFor() {
        isOutOfReach = true;
        ContainedFailures failures = new ContainedFailures();
        failures.add(List.of(new Key(1, 1), new Key(2, 2), new Key(3, 3)));
        List<String> lines = new ArrayList<>();

        failures.list(forgotten, lines::add);

        assertThat(reads).containsExactly(new Key(1, 1));
        assertThat(lines.getLast()).startsWith("  3 that can no longer be shown");
    }

    @Test
    void aCensusHearsOfTheirRecords() {
        ContainedFailures failures = new ContainedFailures();
        failures.add(List.of(new Key(4, 4)));

        try (HeldNames.Recording census = HeldNames.record()) {
            assertThat(census.takeNew()).contains(new Key(4, 4));
        } finally {
            Reference.reachabilityFence(failures);
        }
    }
}
