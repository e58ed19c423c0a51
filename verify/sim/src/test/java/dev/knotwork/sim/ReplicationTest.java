package dev.knotwork.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.replication.ReplicationChaos;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The scenario that runs the real Raft, with enough seeds to catch each of the bugs that are planted for it. */
class ReplicationTest {
    private static final int SEEDS = Boolean.getBoolean("knotwork.full") ? 10_000 : 1000;

    @Test
    void nothingAcknowledgedIsLostAndTheGroupRecovers() {
        Map<String, Long> totals = new HashMap<>();
        for (int seed = 1; seed <= SEEDS; seed++) {
            new Trial(Scenario.REPLICATION, seed, 0, null)
                    .run()
                    .figures
                    .forEach((name, figure) -> totals.merge(name, figure.longValue(), Long::sum));
        }
        for (String event : new String[] {"disks lost", "old images restored", "checkpoints installed"}) {
            assertThat(totals.get(event)).as(event).isGreaterThan(SEEDS);
        }
        for (String event :
                new String[] {"old folders brought back", "states dropped", "witnesses that took a state"}) {
            assertThat(totals.get(event)).as(event).isGreaterThan(SEEDS / 4);
        }
    }

    @Test
    void theSameHoldsUnderLongerBurstsOfAnyFaults() {
        for (int seed = 1; seed <= SEEDS; seed++) {
            Clock clock = new Clock(seed);
            assertThatCode(() -> ReplicationChaos.playRelentlessly(clock, _ -> {}))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
    }
}
