package dev.knotwork.replication.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.replication.folder.Standing;
import dev.knotwork.replication.link.Membership;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tries every case. A set of seats is a bit mask, and seat 0 is the one that asks. */
class PeerStatesTest {
    private static final TermIndex ENTRY = TermIndex.valueOf(3, 9);
    private static final TermIndex EARLIER = TermIndex.valueOf(2, 12);

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 7})
    void whoeverVouchesForALostMemberHasEveryCommittedEntry(int count) {
        Membership seats = new Membership(
                IntStream.range(0, count).mapToObj(i -> new Address("a", i + 1)).toList(), 0);
        int all = (1 << count) - 1;
        for (int acknowledged = 0; acknowledged <= all; acknowledged++) {
            for (int lost = 1; lost <= all; lost += 2) {
                if (Integer.bitCount(acknowledged) < seats.majority() || Integer.bitCount(lost) >= seats.majority()) {
                    continue;
                }
                for (int answering = 0; answering <= all; answering += 2) {
                    PeerStates survey = survey(seats, answering, lost, acknowledged & ~lost);
                    if (survey.vouchesFor(Standing.BLANK, true)) {
                        assertThat(survey.bestLog()).isEqualTo(ENTRY);
                    }
                }
                assertThat(survey(seats, all & ~lost, lost, 0).vouchesFor(Standing.BLANK, true))
                        .as("the survivors are enough")
                        .isTrue();
            }
        }
    }

    private static PeerStates survey(Membership seats, int answering, int lost, int holding) {
        Map<Integer, Report> reports = new HashMap<>();
        for (int seat : seats.others()) {
            if (has(answering, seat)) {
                Standing standing = has(lost, seat) ? Standing.DOUBTFUL : Standing.INTACT;
                reports.put(seat, new Report(1, standing, 3, has(holding, seat) ? ENTRY : EARLIER, true, false));
            }
        }
        return new PeerStates(seats, reports, Set.of());
    }

    private static boolean has(int set, int seat) {
        return (set >> seat & 1) != 0;
    }
}
