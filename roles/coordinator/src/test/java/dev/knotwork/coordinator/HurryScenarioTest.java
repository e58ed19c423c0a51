package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Repeated;
import dev.knotwork.protocol.relay.Patience;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A small call's keys keep their hurry when their shard changes leader. */
class HurryScenarioTest extends Scenario {
    private static final int FLOOD = 40_000;

    @Test
    void aNewLeaderGrantsAHurriedClaimAheadOfThoseThatItHasPutOff() {
        Hello hello = new Hello(Hello.Role.HUB, "h", 0);
        Probe hub = (Probe) network.start(loop -> new Probe(loop, COORDINATORS.get(1), hello)).endpoint;
        network.run(1100);
        elect(1);
        say(
                hub,
                IntStream.range(10, 10 + FLOOD).mapToObj(i -> new Claim(key(i))).toArray(Message[]::new));
        hub.send(new Claim(KEY), Patience.AT_ONCE);
        network.run(5);
        assertThat(hub.take(Granted.class)).isEmpty();

        say(hub, new Repeated());
        assertThat(hub.take(Granted.class))
                .extracting(Granted::key)
                .contains(KEY)
                .hasSizeLessThan(FLOOD);
    }

    @Test
    void aHubRepeatsAHurriedClaimInAHurry() {
        startHubs(1);
        Probe worker = worker(0);
        shards.getFirst().hang();
        worker.send(new Claim(KEY), Patience.AT_ONCE);
        say(worker, new Claim(key(2)));
        network.hurried.clear();

        elect(1);
        network.run(15);
        assertThat(network.hurried).filteredOn(Claim.class::isInstance).containsExactly(new Claim(KEY));
    }

    @Test
    void aHubRepeatsAHurriedCommitInAHurry() {
        startHubs(1);
        Probe worker = worker(0);
        say(worker, new Claim(KEY), new Claim(key(2)));
        shards.getFirst().hang();
        worker.send(new Commit(KEY, new byte[] {1}), Patience.AT_ONCE);
        say(worker, new Commit(key(2), new byte[] {2}));
        network.hurried.clear();

        elect(1);
        network.run(15);
        assertThat(network.hurried)
                .filteredOn(Commit.class::isInstance)
                .extracting(commit -> ((Commit) commit).key())
                .containsExactly(KEY);
    }
}
