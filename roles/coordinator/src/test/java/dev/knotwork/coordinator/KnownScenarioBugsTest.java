package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.knotwork.hub.Hub;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Open bugs in what the control leader remembers. Each test is expected to fail, and the README lists its bug. */
class KnownScenarioBugsTest extends Scenario {
    @Test
    void aDeadHubIsListedUntilItIsBack() throws IOException {
        startHubs(2);
        hubs.getFirst().kill();
        network.run(10_000);
        assertThat(query(Status.class, "status").lostHubs()).containsExactly("h0");
        network.run(180_000);

        shows(query(Status.class, "status").lostHubs().isEmpty(), "Known bug lost-hub-forgotten: it is not listed");
    }

    @Test
    void aHubThatIsStoppedTogetherWithTheLeaderIsNotLost() throws IOException {
        startHubs(2);
        network.run(1000);
        Network.Node hub = hubs.getFirst();
        elect(-1);
        hub.execute(((Hub) hub.endpoint)::leave);
        network.run(15);
        hub.kill();
        elect(1);
        network.run(2000);

        shows(
                query(Status.class, "status").lostHubs().contains("h0"),
                "Known bug stopped-hub-shown-lost: it is listed");
    }

    private static void shows(boolean isWrong, String bug) {
        assertThat(isWrong)
                .as("If the bug is fixed, make this an ordinary test")
                .isTrue();
        abort(bug);
    }
}
