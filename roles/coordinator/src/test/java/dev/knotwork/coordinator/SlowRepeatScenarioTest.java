package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Hold;
import dev.knotwork.protocol.NodeMessage.Repeated;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Probes play the hubs of a new leader that is slow to read what they repeat. */
class SlowRepeatScenarioTest extends Scenario {
    @Test
    void theLastHubToBeReadKeepsWhatItHolds() {
        List<Probe> slow = IntStream.range(0, 6)
                .mapToObj(i -> new Hello(Hello.Role.HUB, "h" + i, 0))
                .map(hello -> (Probe) network.start(loop -> new Probe(loop, COORDINATORS.get(1), hello)).endpoint)
                .toList();
        network.run(2);
        elect(1);
        say(slow.getFirst(), new Claim(KEY), new Claim(key(2)));
        for (Probe hub : slow.subList(0, 5)) {
            say(hub, new Repeated());
            network.run(300);
        }
        say(slow.getLast(), new Hold(KEY), new Repeated());

        assertThat(slow.getFirst().take(Granted.class)).extracting(Granted::key).containsExactly(key(2));
    }
}
