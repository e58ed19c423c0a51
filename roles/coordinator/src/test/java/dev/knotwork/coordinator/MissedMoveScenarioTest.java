package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.Directory;
import dev.knotwork.protocol.Stripes.Moved;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The leader may be at an address that a hub has not heard of, so a hub must learn of moves from the others too. */
class MissedMoveScenarioTest extends Scenario {
    @Test
    void aFollowerTellsAHubThatHasNoLeader() {
        Address moved = new Address("c9", 1);
        startHubs(1);
        Probe worker = worker(0);
        elect(-1);
        network.run(100);

        Network.Node follower = controls.getLast();
        follower.execute(
                () -> ((Control) follower.endpoint).learn(List.of(new Moved(0, COORDINATORS.getFirst(), moved))));
        network.run(100);

        assertThat(worker.take(Directory.class).getLast().coordinators())
                .containsExactly(moved, COORDINATORS.getLast());
    }
}
