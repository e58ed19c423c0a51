package dev.knotwork.store.index;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.store.base.Hashes;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunFilterTest {
    private static final int KEYS = 1_000_000;

    @Test
    void passesAllItsKeysAndFewOthersInUnderTwoBytesEach(@TempDir Path dir) throws IOException {
        try (FileChannel channel = FileChannel.open(dir.resolve("run"), CREATE, READ, WRITE);
                RunFilter summary = RunFilter.empty(channel, KEYS)) {
            summary.add(hashes(1).toArray(), KEYS);

            assertThat(hashes(1).filter(summary::mayHold).count()).isEqualTo(KEYS);
            assertThat(hashes(2).filter(summary::mayHold).count()).isLessThan(KEYS / 300);
            assertThat(RunFilter.fileBytes(KEYS)).isLessThan(KEYS * 17L / 10);
        }
    }

    private static LongStream hashes(long seed) {
        return new SplittableRandom(seed).longs(KEYS, 0, Hashes.firstOf(1));
    }
}
