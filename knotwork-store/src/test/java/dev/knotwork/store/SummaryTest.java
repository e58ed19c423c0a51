package dev.knotwork.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SummaryTest {
    private static final int KEYS = 1_000_000;

    @Test
    void passesAllItsKeysAndFewOthersInUnderTwoBytesEach() {
        try (Summary summary = new Summary(KEYS)) {
            hashes(1).forEach(summary::add);

            assertThat(hashes(1).filter(summary::mayHold).count()).isEqualTo(KEYS);
            assertThat(hashes(2).filter(summary::mayHold).count()).isLessThan(KEYS / 300);
            assertThat(Summary.fileBytes(KEYS)).isLessThan(KEYS * 17L / 10);
        }
    }

    private static LongStream hashes(long seed) {
        return new SplittableRandom(seed).longs(KEYS, 0, Hashes.firstOf(1));
    }
}
