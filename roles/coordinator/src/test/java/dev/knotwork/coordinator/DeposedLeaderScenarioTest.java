package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A control leader that has been replaced, and does not know it, commits nothing. */
class DeposedLeaderScenarioTest extends Scenario {
    @Test
    void itGivesNoSaltsOnceADropAtItsSuccessorCouldHaveReturned() {
        startHubs(1);
        assertThat(ask("salts").ok()).isTrue();

        controlLog.delay = 3_600_000 * MILLI;
        network.run(2_000);
        Probe client = client(0);
        say(client, new Query(7, "salts", List.of()));
        network.run(1_000);

        assertThat(client.take(Reply.class)).isEmpty();
    }
}
