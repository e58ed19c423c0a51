package dev.knotwork.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.store.base.Folder;
import dev.knotwork.store.base.Hashes;
import dev.knotwork.store.base.StoreLocks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunFilterTest {
    private static final int KEYS = 1_000_000;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void findsAllItsKeysAndPassesFewOthersInTwoBytesEach(boolean inMemory, @TempDir Path dir) throws IOException {
        long[] hashes = hashes(1);
        try (RunWriter writer = new RunWriter(new Folder(dir), 7, KEYS)) {
            for (int i = 0; i < KEYS; i++) {
                writer.add(hashes[i], i);
            }
            try (IndexRun run = writer.finish()) {
                while (inMemory && !run.filter().isInMemory()) {
                    run.filter().loadPiece(new StoreLocks());
                }
                for (int i = 0; i < KEYS; i++) {
                    assertThat(run.positions(hashes[i])).containsExactly(i);
                }
                int passed = 0;
                for (long absent : hashes(2)) {
                    passed += run.filter().firstBlock(absent) < 0 ? 0 : 1;
                }
                assertThat(passed).isLessThan(KEYS / 300);
                assertThat(run.filter().bytes()).isEqualTo(2L * KEYS);
                assertThat(run.filter().isInMemory()).isEqualTo(inMemory);
            }
        }
    }

    private static long[] hashes(long seed) {
        return new SplittableRandom(seed)
                .longs(KEYS, 0, Hashes.firstOf(1))
                .sorted()
                .toArray();
    }
}
