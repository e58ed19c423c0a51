package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.Given;
import dev.knotwork.hub.Hub;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.NodeMessage.Vacate;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A hub that reaches no coordinator cannot say so itself. */
class LostHubScenarioTest extends Scenario {
    private Network.Node hub;

    @BeforeEach
    void startTwoHubs() {
        startHubs(2);
        hub = hubs.getFirst();
    }

    @Test
    void aHubThatIsCutOffIsListedUntilItIsBack() throws IOException {
        network.cut = hello -> hello.name().equals("h0");
        network.tap = (link, _) -> {
            if (network.cut.test(link.hello())) {
                link.close();
            }
        };
        network.run(10_000);
        assertThat(lost()).containsExactly("h0");

        network.cut = _ -> false;
        network.run(10_000);
        assertThat(lost()).isEmpty();
    }

    @Test
    void aDeadHubIsListedUntilItIsDrained() throws IOException {
        hub.kill();
        network.run(10_000);
        assertThat(lost()).containsExactly("h0");
        network.run(180_000);
        assertThat(lost()).containsExactly("h0");

        Network.Node leader = controls.getFirst();
        leader.execute(() -> ((Control) leader.endpoint)
                .vacate(new Given(Caller.operator("ann"), "1", "h0"), new Vacate("h0", false)));
        network.run(1000);
        assertThat(lost()).isEmpty();
        changeLeader(1);
        assertThat(lost()).isEmpty();
    }

    @Test
    void aDeadHubThatAnotherReplacesIsListedForTwoMinutes() throws IOException {
        hub.kill();
        network.run(1000);
        network.listen(hub(9), Hello.HUB, loop -> new Hub(loop, new HubConfig("h9", hub(9), COORDINATORS, true)));
        network.run(114_000);
        assertThat(lost()).containsExactly("h0");
        network.run(10_000);
        assertThat(lost()).isEmpty();
    }

    @Test
    void aHubThatIsStoppedTogetherWithTheLeaderIsNotLost() throws IOException {
        stopWithoutALeader();
        changeLeader(1);
        assertThat(lost()).isEmpty();
    }

    @Test
    void aGoodbyeDoesNotExcuseALaterDeath() throws IOException {
        stopWithoutALeader();
        changeLeader(0);
        startHubs(1);
        network.run(1000);
        hubs.removeLast().kill();
        network.run(10_000);
        changeLeader(1);
        assertThat(lost()).containsExactly("h0");
    }

    private void stopWithoutALeader() {
        network.run(1000);
        elect(-1);
        hub.execute(((Hub) hub.endpoint)::leave);
        network.run(15);
        hub.kill();
    }

    @Test
    void aHubThatIsToldToStopIsNotLost() throws IOException {
        hub.execute(((Hub) hub.endpoint)::leave);
        network.run(15);
        hub.kill();
        network.run(10_000);
        assertThat(lost()).isEmpty();

        changeLeader(1);
        assertThat(lost()).isEmpty();
    }

    @Test
    void aNewLeaderMissesALostHubToo() throws IOException {
        hub.kill();
        network.run(10_000);

        changeLeader(1);
        assertThat(lost()).containsExactly("h0");
        changeLeader(0);
        assertThat(lost()).containsExactly("h0");
    }

    @Test
    void aHubThatWentWithTheLeaderIsMissed() throws IOException {
        network.run(1000);
        changeLeader(-1);
        hub.kill();

        changeLeader(1);

        assertThat(lost()).containsExactly("h0");
    }

    @Test
    void aClusterThatIsRestartedWithFewerHubsMissesNone() throws IOException {
        network.run(1000);
        changeLeader(-1);
        hubs.forEach(Network.Node::kill);
        hubs.clear();
        startHubs(1);

        changeLeader(1);
        assertThat(lost()).isEmpty();
        changeLeader(0);
        assertThat(lost()).isEmpty();
    }

    private void changeLeader(int leader) {
        elect(leader);
        network.run(2000);
    }

    private List<String> lost() throws IOException {
        return query(Status.class, "status").lostHubs();
    }
}
