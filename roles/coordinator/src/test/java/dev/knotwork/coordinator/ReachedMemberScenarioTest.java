package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.ControlConfig;
import dev.knotwork.hub.Hub;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Stripes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which hubs must reach a member of a striped cluster for it to keep a lead. */
class ReachedMemberScenarioTest {
    private static final Stripes STRIPES = new Stripes(Address.parseAll("a1:1,a2:1,a3:1,b1:1,b2:1,b3:1"), 2, 1);

    @ParameterizedTest
    @CsvSource({
        "a1 a2 a3, false",
        "a1 a2 a3 b1, false",
        "a1 b1 b2 b3, false",
        "a1 a2 b2 b3, true",
        "a1 a2 b1 separate, true"
    })
    void itTakesAMajorityOfEveryStripe(String hubs, boolean isReached) {
        Network network = new Network();
        Network.Node member = network.listen(
                STRIPES.machines().getFirst(),
                Hello.CONTROL,
                loop -> new Control(loop, new ControlConfig("a1", STRIPES, 256 << 20)));
        for (String name : hubs.split(" ", -1)) {
            HubConfig config =
                    new HubConfig(name, new Address(name, 1), STRIPES.controlMembers(), name.equals("separate"));
            network.listen(config.address(), Hello.HUB, loop -> new Hub(loop, config));
        }

        network.run(2000);

        assertThat(((Control) member.endpoint).isReached(STRIPES)).isEqualTo(isReached);
    }
}
