package dev.knotwork.sim.replication;

import static dev.knotwork.sim.net.Clock.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.raft.Placement;
import dev.knotwork.sim.net.Clock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SuccessionTest {
    /** Links take up to 50 ms, and an idle leader's last heartbeats need not leave together. By chance it would be a quarter. */
    @Test
    void aSilentLeaderIsMostlyFollowedByTheMemberWhoseTurnItIs() {
        assertThat(IntStream.rangeClosed(1, 100)
                        .filter(seed -> successor(seed) == 4)
                        .count())
                .isGreaterThan(75);
    }

    private static int successor(int seed) {
        Clock clock = new Clock(seed);
        SimGroup group = new SimGroup(clock, Placement.everywhere(5, 0));
        clock.pass(5 * SECONDS);
        group.leader().filter(leader -> leader.seat != 0).ifPresent(leader -> leader.tell(raft -> raft.handOver(0)));
        clock.pass(3 * SECONDS);
        group.members.forEach(other -> group.cutBothWays(group.members.getFirst(), other, Long.MAX_VALUE / 2));
        clock.pass(4 * SECONDS);
        return group.leader().orElseThrow().seat;
    }
}
