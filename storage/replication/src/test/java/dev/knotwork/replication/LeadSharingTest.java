package dev.knotwork.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.net.LoadGauge.Load;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The loads are those of a night on machines of four cores. */
class LeadSharingTest {
    private static final long SECOND = 1_000_000_000;
    private static final Load FULL = new Load(5, 60);
    private static final Load USUAL = new Load(32, 40);

    private Load own = FULL;
    private final LeadSharing sharing = new LeadSharing(() -> own);

    @Test
    void aFullMachineGivesOneLeadAtATimeAndEverMoreRarely() {
        assertThat(secondsOfMoves(70, USUAL)).containsExactly(3, 7, 15, 31, 63);
    }

    @Test
    void noLeadGoesWhereItWouldLeaveAsLittleRoom() {
        assertThat(secondsOfMoves(20, new Load(20, 50))).isEmpty();
    }

    @Test
    void aMachineThatIsFullOfOtherWorkKeepsItsLeads() {
        own = new Load(0, 10);
        assertThat(secondsOfMoves(20, Load.IDLE)).isEmpty();
        assertThat(sharing.returnsTo(own)).isTrue();
    }

    @Test
    void aMomentOfFullnessMovesNothing() {
        for (int second = 0; second < 20; second++) {
            own = second % 3 == 2 ? USUAL : FULL;
            assertThat(sharing.review("a", true, second * SECOND)).isFalse();
        }
    }

    @Test
    void aLeadDoesNotReturnToAMachineThatItWouldFill() {
        own = USUAL;
        secondsOfMoves(1, USUAL);
        assertThat(sharing.returnsTo(new Load(18, 50))).isFalse();
        assertThat(sharing.returnsTo(new Load(50, 40))).isTrue();
    }

    @Test
    void aLeadDoesNotGoBackAndForthBetweenTwoMachines() {
        own = USUAL;
        secondsOfMoves(1, USUAL);
        assertThat(sharing.returnsTo(USUAL)).isFalse();

        own = FULL;
        assertThat(sharing.returnsTo(USUAL)).isTrue();
    }

    @Test
    void aMachineThatSetsThePaceCountsAsFullThoughItHasGaps() {
        own = new Load(14, 55);
        assertThat(secondsOfMoves(5, new Load(42, 40))).containsExactly(3);
    }

    @Test
    void aMachineTakesOneLeadAtATime() {
        own = USUAL;
        assertThat(sharing.offer(false, 0)).isEqualTo(USUAL);
        assertThat(sharing.offer(true, 0)).isEqualTo(USUAL);
        assertThat(sharing.offer(true, 1).spare()).isZero();
        assertThat(sharing.offer(false, 3 * SECOND)).isEqualTo(USUAL);

        var _ = sharing.review("a", true, 4 * SECOND);
        assertThat(sharing.offer(false, 5 * SECOND).spare()).isZero();
    }

    private List<Integer> secondsOfMoves(int seconds, Load taker) {
        List<Integer> moves = new ArrayList<>();
        for (int second = 0; second < seconds; second++) {
            for (String group : List.of("a", "b")) {
                if (sharing.review(group, true, second * SECOND) && sharing.givesTo(taker, second * SECOND)) {
                    moves.add(second);
                }
            }
        }
        return moves;
    }
}
