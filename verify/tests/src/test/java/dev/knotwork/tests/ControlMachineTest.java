package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.protocol.Status;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("heavy") // On 4 cores or fewer, only bin/test --full runs it.
class ControlMachineTest {
    static final class Functions {
        @Knot
        static int twice(int number) {
            return 2 * number;
        }
    }

    @Test
    void fromFourStripesOnTheControlLeadersMachineLeadsNoShard() throws Exception {
        try (TestCluster cluster = TestCluster.startLarge(
                        "--coordinators=3", "--stripes=4", "--shards=2", "--workers=1", "--slots=1");
                Cluster client = cluster.connect()) {
            cluster.awaitStatus(status -> status.shards().stream()
                    .map(Status.Shard::leader)
                    .noneMatch(leader -> leader.isEmpty() || leader.equals(status.controlLeader())));

            assertThat(client.mapRange(0, 100, Functions::twice)).hasSize(100).endsWith(198);
        }
    }
}
