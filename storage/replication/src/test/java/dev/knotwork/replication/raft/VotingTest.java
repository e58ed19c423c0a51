package dev.knotwork.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.raft.Message.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom a member supports once it has started. The test plays its peers, and a set of seats is a bit mask. */
class VotingTest {
    private static final long CLUSTER = 7;
    private static final Position COMMITTED = new Position(3, 9);
    private static final Position EARLIER = new Position(2, 12);

    /** Tries every case in which a minority, seat 0 among them, have lost their disks. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5, 7})
    void aMemberThatLostItsDiskSupportsNobodyWhoLacksACommittedEntry(int members) {
        int all = (1 << members) - 1;
        for (int lost = 1; lost <= all; lost += 2) {
            if (2 * Integer.bitCount(lost) > members) {
                continue;
            }
            for (int acknowledged = 0; acknowledged <= all; acknowledged++) {
                if (2 * Integer.bitCount(acknowledged) < members) {
                    continue;
                }
                for (int answering = 0; answering <= all; answering += 2) {
                    assertThat(new Voter(members, answering, lost, acknowledged).grants(1, EARLIER))
                            .as("lost %s, acknowledged %s, answering %s", lost, acknowledged, answering)
                            .isFalse();
                }
                assertThat(new Voter(members, all & ~lost, lost, acknowledged).grants(1, COMMITTED))
                        .as("the survivors are enough")
                        .isTrue();
            }
        }
    }

    @Test
    void oneCandidateThatKeepsAskingDoesNotShutOutAnother() {
        Voter voter = new Voter(5, 0b11110, 0b00001, 0b11111);
        for (int round = 0; round < 10; round++) {
            assertThat(voter.grants(2, COMMITTED)).isTrue();
            assertThat(voter.grants(3, COMMITTED)).isTrue();
            assertThat(voter.grants(3, EARLIER)).isFalse();
        }
    }

    @Test
    void aMajorityThatLosesItsDisksOneAfterAnotherBeginsAnEra() {
        Voter voter = new Voter(3, 0b110, 0b001, 0b011);
        assertThat(new Position(voter.state.term(), 0).era()).isZero();

        voter.hear(1, new Message.Report(Standing.RECOVERING, Position.FOUNDING, COMMITTED));

        assertThat(voter.state.floor()).isEqualTo(EARLIER);
        assertThat(new Position(voter.state.term(), 0).era()).isPositive();
    }

    @Test
    void aBlankPeersReportBeginsNoEraUntilThatPeerHasBeenAdmitted() {
        Voter voter = new Voter(3, 0b110, 0b001, 0b011);

        voter.hear(1, new Message.Report(Standing.BLANK, Position.FOUNDING, Position.FOUNDING));
        assertThat(voter.state.floor()).isEqualTo(COMMITTED);
        assertThat(new Position(voter.state.term(), 0).era()).isZero();

        voter.hear(1, new Message.Report(Standing.RECOVERING, Position.FOUNDING, COMMITTED));
        assertThat(new Position(voter.state.term(), 0).era()).isPositive();
    }

    /** Seat 0, which starts empty, hears the reports of some peers, and waits out its patience for the rest. */
    private static final class Voter implements RaftHost {
        private final List<Message> sent = new ArrayList<>();
        private final Raft raft;
        private HardState state;
        private int unsynced;
        private long now;

        Voter(int members, int answering, int lost, int acknowledged) {
            state = HardState.blank(members);
            raft = new Raft(
                    new Raft.Options(
                            0, Placement.everywhere(members, 0), Timing.ALL_PEERS_MILLIS, new SplittableRandom(1)),
                    new Raft.Stored(state, Position.FOUNDING, List.of(), false),
                    this);
            now = Timing.ALL_PEERS_MILLIS - 1;
            for (int seat = 1; seat < members; seat++) {
                if (has(answering, seat)) {
                    Standing standing = has(lost, seat) ? Standing.DOUBTFUL : Standing.INTACT;
                    Position last = has(acknowledged & ~lost, seat) ? COMMITTED : EARLIER;
                    hear(seat, new Message.Report(standing, last, Position.FOUNDING));
                }
            }
            now++;
            raft.tick();
        }

        boolean grants(int candidate, Position last) {
            sent.clear();
            hear(candidate, new Message.VoteRequest(true, last));
            return sent.contains(new Message.Vote(true, true));
        }

        private void hear(int seat, Message message) {
            raft.receive(seat, new Envelope(CLUSTER, COMMITTED.term(), state.incarnations(), message));
            int writes = unsynced;
            unsynced = 0;
            raft.synced(writes);
        }

        private static boolean has(int seats, int seat) {
            return (seats >> seat & 1) != 0;
        }

        @Override
        public long nowMillis() {
            return now;
        }

        @Override
        public void send(int seat, Envelope envelope) {
            sent.add(envelope.message());
        }

        @Override
        public void save(HardState next) {
            state = next;
            unsynced++;
        }

        @Override
        public void append(List<Entry> entries) {
            unsynced++;
        }

        @Override
        public void wantCheckpoint(int seat) {}

        @Override
        public void unwantCheckpoint() {}

        @Override
        public void wantEmptyCheckpoint(Position at) {}
    }
}
