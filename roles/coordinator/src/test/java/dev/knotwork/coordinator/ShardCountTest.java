package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.ControlConfig;
import dev.knotwork.coordinator.shard.Shard;
import dev.knotwork.hub.Hub;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.NodeMessage.Host;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.values.Key;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A coordinator that was given the wrong number of shards never leads, but a hub may hear from it first. */
class ShardCountTest extends Scenario {
    private static final Address STRAY = new Address("stray", 1);

    @Test
    void aHubThatWasToldTheWrongNumberTakesTheLeaders() {
        elect(-1);
        ControlConfig wrong = new ControlConfig("stray", Stripes.single(COORDINATORS, 3), 1 << 20);
        network.listen(STRAY, Hello.CONTROL, loop -> new Control(loop, wrong));
        network.listen(hub(0), Hello.HUB, loop -> new Hub(loop, new HubConfig("h0", hub(0), List.of(STRAY), true)));
        network.run(100);
        Probe worker = worker(0);
        List<Key> keys = IntStream.range(0, 30).mapToObj(Scenario::key).toList();
        keys.forEach(key -> say(worker, new Claim(key)));

        elect(0);
        network.run(1500);

        assertThat(worker.take(Granted.class)).extracting(Granted::key).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void aShardHangsUpOnAKeyThatIsNotItsOwn() {
        Status.Coordinator host = new Status.Coordinator("stray", "stray:1", true, false, 1, 1, List.of());
        network.listen(
                STRAY, 0, loop -> new Shard(loop, 0, 2, () -> new Host(host, List.of()), InstantSource.system()));
        Probe hub = (Probe) network.start(loop -> new Probe(loop, STRAY, new Hello(Hello.Role.HUB, "h0", 0))).endpoint;
        network.run(2);

        say(hub, new Commit(new Key(1, 1), new byte[] {1}));
        assertThat(hub.closed).isFalse();
        say(hub, new Commit(new Key(-1, 1), new byte[] {1}));
        assertThat(hub.closed).isTrue();
    }
}
