package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.NodeMessage.AfterLoss;
import dev.knotwork.protocol.NodeMessage.NoShardLeader;
import org.junit.jupiter.api.Test;

/** What clients hear while the shards are silent on purpose. */
class HoldScenarioTest extends Scenario {
    @Test
    void aLossIsNotReportedAsALackOfLeaders() {
        ledger.resumed();
        elect(1);
        startHubs(1);
        assertThat(laterClient().take(NoShardLeader.class)).isEmpty();

        shards.forEach(Network.Node::kill);
        Network.Node leader = controls.get(1);
        leader.execute(() -> ((Control) leader.endpoint).acceptLoss(Caller.operator("olga")));
        Probe client = laterClient();
        assertThat(client.take(NoShardLeader.class)).isEmpty();
        assertThat(client.take(AfterLoss.class)).contains(new AfterLoss(false, true));
    }

    /** A hub soon sends its clients elsewhere, so this one comes when the silence has lasted. */
    private Probe laterClient() {
        network.run(10_000);
        Probe client = client(0);
        network.run(1_500);
        return client;
    }
}
