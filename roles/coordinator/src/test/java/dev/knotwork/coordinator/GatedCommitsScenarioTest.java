package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.hub.Hub;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.Message;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker commits more small values of its own keys than its hub may have on their way to the shard. */
class GatedCommitsScenarioTest extends Scenario {
    private static final List<Key> KEYS =
            IntStream.range(1_000, 8_000).mapToObj(Scenario::key).toList();
    private static final Key LAST = KEYS.getLast();

    private Probe worker;

    @BeforeEach
    void overfillTheGate() {
        startHubs(1);
        worker = worker(0);
        say(worker, KEYS.stream().map(Claim::new).toArray(Message[]::new));
        shardLog.delay = 200 * MILLI;
        AtomicInteger sent = count(
                message -> message instanceof Commit commit && commit.key().equals(LAST));
        say(worker, KEYS.stream().map(key -> new Commit(key, valueOf(key))).toArray(Message[]::new));
        assertThat(sent).as("only the worker has sent the last").hasValue(1);
    }

    @AfterEach
    void allAreSavedAndNoneIsLeft() throws IOException {
        for (Key key : KEYS) {
            assertThat(store().get(key)).isEqualTo(valueOf(key));
        }
        assertThat(((Hub) hubs.getFirst().endpoint).pendingKeys()).isZero();
    }

    @Test
    void eachWinsOnceAndInOrder() {
        network.run(4000);
        assertThat(worker.take(Saved.class)).extracting(Saved::key).isEqualTo(KEYS);
    }

    @Test
    void anotherClaimantOfAWaitingKeyGetsItsValue() {
        Probe other = worker(0);
        say(other, new Claim(LAST));
        network.run(4000);
        assertThat(other.take(Saved.class)).extracting(Saved::value).containsExactly(valueOf(LAST));
    }

    @Test
    void theyOutliveTheirWorker() {
        worker.link.close();
        network.run(4000);
    }

    @Test
    void theyGoToANewLeader() {
        elect(1);
        network.run(5000);
    }

    private static byte[] valueOf(Key key) {
        return ByteBuffer.allocate(4000).putLong(100, key.low()).array();
    }
}
