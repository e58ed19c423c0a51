package dev.knotwork.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ContainedFailuresTest {
    private final List<Key> reads = new ArrayList<>();

    private final ChunkStore forgotten = new ChunkStore() {
        @Override
        public CompletableFuture<byte[]> read(Key key) {
            reads.add(key);
            return CompletableFuture.failedFuture(new KnotworkException("It is gone."));
        }

        @Override
        public CompletableFuture<Boolean> has(Key key) {
            return CompletableFuture.completedFuture(false);
        }

        @Override
        public CompletableFuture<?> write(Key key, byte[] chunk) {
            throw new UnsupportedOperationException();
        }
    };

    @Test
    void onlyOneForgottenFailureIsWaitedFor() {
        ContainedFailures failures = new ContainedFailures();
        failures.add(List.of(new Key(1, 1), new Key(2, 2), new Key(3, 3)));
        List<String> lines = new ArrayList<>();

        failures.list(forgotten, lines::add);

        assertThat(reads).containsExactly(new Key(1, 1));
        assertThat(lines)
                .endsWith("  Not read: " + new Key(2, 2) + ".contained", "  Not read: " + new Key(3, 3) + ".contained");
    }
}
