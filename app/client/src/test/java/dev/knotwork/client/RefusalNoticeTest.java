package dev.knotwork.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Link;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After `finalize`, a hub of the old release still takes an old client, which all other nodes refuse. */
class RefusalNoticeTest {
    private static final long SECOND = 1_000_000_000;
    private static final String REFUSAL = Link.REFUSED + "c1 says: the caller works at level 1";

    private final List<String> notices = new ArrayList<>();
    private final Outage outage = new Outage(notices::add, new RunProgress());

    @Test
    void aRefusalIsToldAlthoughAnotherNodeHasTakenTheClient() {
        outage.lost(REFUSAL, 0);
        outage.linked();
        outage.notice(4 * SECOND);

        assertThat(notices).singleElement().asString().contains(REFUSAL);
        assertThat(outage.reason()).contains(REFUSAL);
    }

    @Test
    void oneThatComesAfterTheNoticeIsToldOnce() {
        outage.lost("c1 closed the connection", 0);
        outage.notice(4 * SECOND);
        for (int second = 5; second < 8; second++) {
            outage.lost(REFUSAL, second * SECOND);
            outage.notice(second * SECOND);
        }

        assertThat(notices).hasSize(2).last().asString().containsOnlyOnce(REFUSAL);
    }

    @Test
    void itIsNotBlamedForTheNextOutage() {
        outage.lost(REFUSAL, 0);
        outage.heardLeader(SECOND);
        outage.lost("c1 closed the connection", 2 * SECOND);

        assertThat(outage.reason()).doesNotContain(REFUSAL);
    }
}
