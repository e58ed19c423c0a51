package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.OpenRun;
import dev.knotwork.protocol.WorkMessage.Runs;
import org.junit.jupiter.api.Test;

/** A mending begins an epoch with no census, while the hubs are linked to the control leader. */
class MendingScenarioTest extends Scenario {
    @Test
    void callsThatAHubHeldAreDealtAgain() {
        startHubs(1);
        Probe client = client(0, RUN);
        Probe before = worker(0);
        say(before, new Demand(RUN, 3, 0, true, 0));
        say(client, job(RUN, 0, 3, true));
        network.run(1_100);
        assertThat(before.takeTasks()).hasSize(3);

        Network.Node leader = controls.getFirst();
        leader.execute(
                () -> assertThat(((Control) leader.endpoint).beginEpoch(7)).isPresent());
        network.run(2_000);
        Probe after = worker(0);
        say(after, new Demand(RUN, 3, 0, true, 0));
        network.run(1_000);

        assertThat(before.closed).isTrue();
        assertThat(after.takeTasks()).hasSize(3);
        assertThat(after.take(Runs.class).getLast().runs()).map(OpenRun::run).containsExactly(RUN);
    }
}
