package dev.knotwork.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.store.base.Hashes;
import org.junit.jupiter.api.Test;

class IdleReadaheadTest {
    @Test
    void slowReadsOfThePastCostNothingOnceNoFilterIsOnDisk() {
        Readahead.took(1_000_000_000, 1000);
        try {
            assertThat(Readahead.isActive()).isTrue();
            assertThat(Readahead.isWorthwhile(new IndexRun[Hashes.PARTITIONS][0]))
                    .isFalse();
        } finally {
            Readahead.took(0, Integer.MAX_VALUE);
        }
    }
}
