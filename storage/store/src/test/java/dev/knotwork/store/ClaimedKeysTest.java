package dev.knotwork.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store remembers that a key was absent when it was claimed, which must not outlast the key's first value. */
class ClaimedKeysTest {
    private static final List<Key> KEYS =
            LongStream.range(0, 60).mapToObj(Samples::key).toList();

    @TempDir
    Path dir;

    @Test
    void aSecondValueLosesWhereverTheFirstHasGoneSinceTheClaim() throws IOException {
        try (ResultStore store = ResultStore.open(dir, Samples.TINY)) {
            assertThat(store.screen(KEYS)).isEqualTo(new Sighting(0, 0));
            assertThat(store.apply(0, Samples.entry(0, 60, 0))).isEmpty();
            for (long next = 100; next < 2_500; next += 100) {
                Samples.fill(store, next, next + 100);
                assertThat(store.apply(next + 1, Samples.entry(0, 60, next))).isEqualTo(KEYS);
            }
        }
    }
}
