package dev.knotwork.sim.replication;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.raft.Placement;
import dev.knotwork.sim.net.Clock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Seat 0 leads, holder 2 rests, and seats 3 and 4 are the witnesses. */
class StandInTest {
    private final Clock clock = new Clock(1);
    private final SimGroup group = new SimGroup(clock, new Placement(5, 0, 3, 1L << 30, 30_000));

    @BeforeEach
    void form() {
        clock.pass(5 * SECONDS);
        group.leader().filter(leader -> leader.seat != 0).ifPresent(leader -> leader.tell(raft -> raft.handOver(0)));
        group.members.get(2).tell(raft -> raft.setResting(true));
        clock.pass(40 * SECONDS);
    }

    @Test
    void oneWitnessStandsInForAHolderThatRests() {
        assertThat(getsData(3)).isTrue();
        assertThat(getsData(4)).isFalse();
    }

    @Test
    void bothStandInOnceItIsLost() {
        group.members.get(2).frozenUntil = Long.MAX_VALUE;
        clock.pass(2 * SECONDS);
        assertThat(getsData(3) && getsData(4)).isTrue();
    }

    @Test
    void commitsGoOnWhenTheDisksOfThatHolderAndItsStandInHang() {
        group.members.subList(2, 4).forEach(member -> member.stalledUntil = Long.MAX_VALUE);
        clock.pass(150 * MILLIS);
        int committed = group.oracle.committed();
        clock.pass(SECONDS);
        assertThat(group.oracle.committed()).isGreaterThan(committed);
    }

    @Test
    void thatHolderLeadsIfTheLeaderIsLostAndTheThirdOnesDiskHangs() {
        group.members.get(1).stalledUntil = Long.MAX_VALUE;
        clock.pass(SECONDS);
        group.members.get(0).downUntil = Long.MAX_VALUE;
        group.members.get(0).crash();
        clock.pass(8 * SECONDS);
        assertThat(group.leader().map(leader -> leader.seat)).contains(2);
    }

    private boolean getsData(int seat) {
        return !group.members.get(seat).disk.entries.getLast().headerOnly;
    }
}
