package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.ControlConfig;
import dev.knotwork.hub.Hub;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Stripes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member learns that the separate hubs reach only the others, whoever leads. */
class MissedMemberScenarioTest {
    private static final List<Address> COORDINATORS =
            List.of(new Address("c0", 1), new Address("c1", 1), new Address("c2", 1));

    private final Network network = new Network();
    private final Map<Network.Node, String> members = new LinkedHashMap<>();

    /** The coordinators that close every link from the hub called "far". */
    private Set<String> cut = Set.of("c0");

    private Network.Node far;

    @BeforeEach
    void start() {
        network.tap = (link, _) -> {
            String hub = link.hello().name();
            String member = members.getOrDefault(network.nodeOf(link), "");
            if (hub.equals("far") ? cut.contains(member) : hub.equals("without-" + member)) {
                link.close();
            }
        };
        for (Address address : COORDINATORS) {
            ControlConfig config = new ControlConfig(address.host(), Stripes.single(COORDINATORS, 1), 256 << 20);
            members.put(network.listen(address, Hello.CONTROL, loop -> new Control(loop, config)), address.host());
            startHub(address, false);
        }
        far = startHub(new Address("far", 1), true);
    }

    @Test
    void aMemberIsMissedForAsLongAsTheCutLasts() {
        network.run(5000);
        for (int second = 0; second < 30; second++) {
            assertThat(missedAfter(1000)).containsExactly("c0");
        }

        cut = Set.of();

        assertThat(missedAfter(1000)).isEmpty();
    }

    @Test
    void nobodyIsMissedOnceTheLastSeparateHubHasGone() {
        assertThat(missedAfter(10_000)).containsExactly("c0");
        far.kill();

        assertThat(missedAfter(6000)).isEmpty();
    }

    @Test
    void aMemberIsMissedThoughAnotherSeparateHubReachesIt() {
        startHub(new Address("near", 1), true);

        assertThat(missedAfter(10_000)).containsExactly("c0");
    }

    @Test
    void hubsThatMissDifferentMembersLeaveOneThatAllReach() {
        startHub(new Address("without-c1", 1), true);

        assertThat(missedAfter(10_000)).containsExactly("c0", "c1");
    }

    @Test
    void oneMemberIsLeftToLeadThoughEachIsMissed() {
        startHub(new Address("without-c1", 1), true);
        startHub(new Address("without-c2", 1), true);

        assertThat(missedAfter(15_000)).containsExactly("c0", "c1");
    }

    @Test
    void aHubThatReachesOnlyAMinorityMovesNoLead() {
        cut = Set.of("c0", "c1");

        assertThat(missedAfter(10_000)).isEmpty();
    }

    private Network.Node startHub(Address address, boolean separate) {
        HubConfig config = new HubConfig(address.host(), address, COORDINATORS, separate);
        return network.listen(address, Hello.HUB, loop -> new Hub(loop, config));
    }

    private List<String> missedAfter(long millis) {
        network.run(millis);
        return members.keySet().stream()
                .filter(node -> ((Control) node.endpoint).isMissedBySeparateHubs())
                .map(members::get)
                .toList();
    }
}
