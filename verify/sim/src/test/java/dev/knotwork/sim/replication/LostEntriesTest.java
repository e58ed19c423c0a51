package dev.knotwork.sim.replication;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.raft.Placement;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.sim.net.Clock;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules that have lost acknowledged entries. The oracle throws as soon as one could be lost. Seat 0 leads at first. */
@ParameterizedClass
@ValueSource(ints = {5, 3})
class LostEntriesTest {
    private final Clock clock = new Clock(1);
    private final SimGroup group;

    /** The control group has five holders, and a shard has three. */
    LostEntriesTest(int holders) {
        group = new SimGroup(clock, new Placement(5, 0, holders, 1L << 30, 30_000));
    }

    @BeforeEach
    void form() {
        clock.pass(5 * SECONDS);
        group.leader().filter(leader -> leader.seat != 0).ifPresent(leader -> leader.tell(raft -> raft.handOver(0)));
        clock.pass(3 * SECONDS);
        assertThat(group.leader()).contains(member(0));
    }

    @Test
    void whatAMemberAcknowledgedBeforeItLostItsDiskDoesNotCount() {
        // Slow clocks keep the others from starting an election, and the leader from stepping down.
        IntStream.of(0, 2, 3, 4).forEach(seat -> member(seat).setClockRate(10));
        cut(0, 5 * SECONDS, 2);
        cut(0, 12 * SECONDS, 3, 4);
        clock.pass(SECONDS);
        // What seat 2 had before the cut may yet be committed, since its report then covers that.
        long committed =
                Math.max(group.oracle.committed(), member(2).disk.last().index());
        assertThat(member(1).disk.last().index()).isGreaterThan(committed);

        cut(0, 11 * SECONDS, 1);
        wipe(1);
        clock.pass(3 * SECONDS);
        assertThat(raft(1).isAdmitted()).isTrue();

        clock.pass(7 * SECONDS);
        assertThat(member(2).disk.last().index()).isGreaterThan(committed);
        assertThat((long) group.oracle.committed()).isLessThanOrEqualTo(committed);
        assertRecovers();
    }

    @Test
    void membersThatHaveHeardOfEntriesTheyLackWaitForTheirHolder() {
        List<SimDisk> images = List.of(member(0).disk.copy(), member(1).disk.copy());
        commitOnTheFirstThreeAndCrash();
        for (int seat = 0; seat < 2; seat++) {
            member(seat).disk = images.get(seat);
            member(seat).lost = true;
            member(seat).rolledBack = true;
        }
        while (member(0).rolledBack || member(1).rolledBack) {
            clock.pass(MILLIS);
        }
        stop(2, 20 * SECONDS);
        clock.pass(8 * SECONDS);
        member(0).crash();
        member(1).crash();
        clock.pass(11 * SECONDS);
        assertThat(group.leader()).isEmpty();
        assertThat(raft(0).obstacle()).isEqualTo(Raft.Obstacle.BELOW_FLOOR);
        assertThat(raft(0).absentPeers()).containsExactly(2);
        assertRecovers();
    }

    @Test
    void aPeerThatIsAdmittedBetweenTwoOfItsReportsPassesItsFloorOn() {
        List<SimDisk> copies = List.of(member(0).disk.copy(), member(1).disk.copy());
        commitOnTheFirstThreeAndCrash();
        for (int seat = 0; seat < 2; seat++) {
            member(seat).disk = copies.get(seat);
            member(seat).disk.state = copies.get(seat).state.inDoubt();
            member(seat).lost = true;
        }
        stop(2, 4 * SECONDS);
        cut(0, 10 * SECONDS, 2);
        assertRecovers();
    }

    /** With one forgotten start the new one has the same count, and with more it has a lower one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anOldFolderIsInDoubtIfAPeerKnowsOfALaterStart(int starts) {
        SimDisk old = member(1).disk.copy();
        for (int start = 0; start < starts; start++) {
            member(1).crash();
            clock.pass(3 * SECONDS);
        }
        commitOnTheFirstThreeAndCrash();
        member(1).disk = old;
        member(1).lost = true;
        member(1).rolledBack = true;
        IntStream.of(0, 2).forEach(seat -> stop(seat, 10 * SECONDS));
        clock.pass(9 * SECONDS);
        assertThat(raft(1).obstacle()).isEqualTo(Raft.Obstacle.TOO_FEW_INTACT_PEERS);
        assertRecovers();
    }

    @Test
    void aFloorThatNobodyHoldsAnyMoreFallsOnceAllAnswer() {
        cut(0, SECONDS, 1, 2, 3, 4);
        clock.pass(900 * MILLIS);
        group.members.forEach(SimMember::crash);
        while (!member(1).disk.state.floor().equals(member(0).disk.last())) {
            clock.pass(MILLIS);
        }
        wipe(0);
        assertRecovers();
    }

    private void commitOnTheFirstThreeAndCrash() {
        IntStream.range(0, 3).forEach(seat -> cut(seat, 3 * SECONDS, 3, 4));
        clock.pass(2900 * MILLIS);
        assertThat(member(3).disk.last().index()).isLessThan(group.oracle.committed());
        IntStream.range(0, 5).forEach(seat -> stop(seat, 500 * MILLIS));
    }

    private void assertRecovers() {
        group.members.forEach(member -> member.setClockRate(100));
        int committed = group.oracle.committed();
        clock.pass(20 * SECONDS);
        for (int seat = 0; seat < 5; seat++) {
            assertThat(raft(seat).progress(seat).applied()).isGreaterThan(committed);
        }
    }

    private void cut(int seat, long nanos, int... from) {
        for (int other : from) {
            group.cutBothWays(member(seat), member(other), clock.now() + nanos);
        }
    }

    private void stop(int seat, long nanos) {
        member(seat).crash();
        member(seat).downUntil = clock.now() + nanos;
    }

    private void wipe(int seat) {
        member(seat).crash();
        member(seat).disk = member(seat).blankDisk();
        member(seat).lost = true;
    }

    private SimMember member(int seat) {
        return group.members.get(seat);
    }

    private Raft raft(int seat) {
        return member(seat).raft().orElseThrow();
    }
}
