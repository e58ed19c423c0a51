package dev.knotwork.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    @Test
    void whicheverTwoOfFiveAreLostNoMachineComesToLeadMoreThanTwoOfFiveShards() {
        for (int one = 0; one < 5; one++) {
            for (int other = 0; other < one; other++) {
                int[] leads = new int[5];
                for (int shard = 0; shard < 5; shard++) {
                    leads[firstToStand(Placement.onMajority(5, shard, 0, 0), List.of(one, other))]++;
                }
                assertThat(IntStream.of(leads)).allMatch(count -> count <= 2);
            }
        }
    }

    private static int firstToStand(Placement placement, List<Integer> lost) {
        return IntStream.range(0, 5)
                .boxed()
                .filter(seat -> !lost.contains(seat))
                .min(Comparator.comparingInt(placement::turn))
                .orElseThrow();
    }
}
