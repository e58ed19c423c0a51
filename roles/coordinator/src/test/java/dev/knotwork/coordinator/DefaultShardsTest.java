package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DefaultShardsTest {
    @Test
    void aNewClusterLeadsOneShardForEveryFourCoresOfAMachine() {
        assertThat(IntStream.of(1, 4, 8, 16, 64).map(cores -> ShardCount.suited(5, cores)))
                .containsExactly(5, 5, 10, 15, 15);
        assertThat(ShardCount.suited(9, 64)).isEqualTo(9);
    }

    @Test
    void aPeerThatHasJoinedCountsBeforeOneThatHasOnlyChosen() {
        assertThat(ShardCount.among(Stream.of("10", "5 for good"), 15)).isEqualTo(5);
        assertThat(ShardCount.among(Stream.of("10", "5"), 15)).isEqualTo(10);
        assertThat(ShardCount.among(Stream.of("", "0", "-1", "ten", "99999999999"), 15))
                .isEqualTo(15);
    }

    @Test
    void noTwoStoresOfALargeClusterFillTheirTablesTogether() {
        assertThat(IntStream.range(0, 200)
                        .mapToObj(place -> StoreMemory.of(8L << 30, 10, place).recentBytes()))
                .doesNotHaveDuplicates()
                .allMatch(bytes -> bytes > 192 << 20 && bytes <= 256 << 20);
    }
}
