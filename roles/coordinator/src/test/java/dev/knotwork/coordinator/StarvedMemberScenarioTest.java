package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.ControlConfig;
import dev.knotwork.coordinator.shard.Shard;
import dev.knotwork.hub.Hub;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Stripes;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A machine that is kept from running is shunned by those that can elect another in its place. */
class StarvedMemberScenarioTest {
    private static final Stripes STRIPES = new Stripes(Address.parseAll("a1:1,a2:1,a3:1,b1:1,b2:1,b3:1"), 2, 1);

    private final Network network = new Network();
    private final Map<Network.Node, String> machines = new HashMap<>();
    private final Map<String, Hub> hubs = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"a1, a2, a3", "b2, b1, b3"})
    void eachStripeWatchesItsOwnMachines(String starved, String peer, String otherPeer) {
        STRIPES.machines().forEach(this::start);
        network.run(2000);

        machines.keySet().stream()
                .filter(node -> machines.get(node).equals(starved))
                .forEach(Network.Node::freeze);
        network.run(8000);

        assertThat(hubs.keySet())
                .filteredOn(name -> hubs.get(name).isStarved(new Address(starved, 1)))
                .containsExactlyInAnyOrder(peer, otherPeer);
    }

    private void start(Address address) {
        String name = address.host();
        int shard = STRIPES.shardsOf(STRIPES.stripeOf(address)).getFirst();
        machines.put(
                network.listen(address, shard, loop -> new Shard(loop, shard, 2, () -> null, InstantSource.system())),
                name);
        if (STRIPES.controlMembers().contains(address)) {
            ControlConfig config = new ControlConfig(name, STRIPES, 256 << 20);
            machines.put(network.listen(address, Hello.CONTROL, loop -> new Control(loop, config)), name);
        }
        HubConfig config = new HubConfig(name, address, STRIPES.controlMembers(), false);
        Network.Node hub = network.listen(address, Hello.HUB, loop -> new Hub(loop, config));
        machines.put(hub, name);
        hubs.put(name, (Hub) hub.endpoint);
    }
}
