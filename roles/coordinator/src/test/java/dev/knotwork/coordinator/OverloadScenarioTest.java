package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Release;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Wait;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.relay.Patience;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A flood of claims comes to a shard whose disk is behind. */
class OverloadScenarioTest extends Scenario {
    private static final List<Key> FLOOD =
            IntStream.range(1_000, 6_000).mapToObj(Scenario::key).toList();
    private static final Key LAST = FLOOD.getLast();

    private Probe flooder;
    private Probe stranger;

    @BeforeEach
    void flood() {
        startHubs(2);
        Probe writer = worker(0);
        flooder = worker(0);
        stranger = worker(1);
        shardLog.delay = 200 * MILLI;
        for (int i = 100; i < 200; i++) {
            writer.send(new Commit(key(i), new byte[ChunkStore.MAX_BYTES]));
        }
        say(flooder, FLOOD.stream().map(Claim::new).toArray(Message[]::new));
    }

    @Test
    void mostGetNoAnswerUntilAllAreGranted() {
        assertThat(flooder.take(KeyMessage.class)).hasSize(256).allMatch(Wait.class::isInstance);
        network.run(2000);
        assertThat(granted(flooder)).containsExactlyInAnyOrderElementsOf(FLOOD);
    }

    @Test
    void anUnansweredClaimKeepsItsTurnWhenAnotherHubClaimsTheKey() {
        say(stranger, new Claim(LAST));
        network.run(2000);
        assertThat(stranger.take(KeyMessage.class)).containsExactly(new Wait(LAST));
        assertThat(granted(flooder)).containsExactlyInAnyOrderElementsOf(FLOOD);
    }

    @Test
    void anUnansweredClaimGetsTheValueThatAnotherCommits() {
        say(stranger, new Commit(LAST, new byte[] {7}));
        network.run(3000);
        assertThat(flooder.take(KeyMessage.class))
                .filteredOn(message -> message.key().equals(LAST) && !(message instanceof Wait))
                .singleElement()
                .isInstanceOfSatisfying(
                        Saved.class, saved -> assertThat(saved.value()).containsExactly(7));
    }

    @Test
    void anUnansweredClaimThatIsReleasedGoesToTheNextClaimant() {
        say(flooder, new Release(LAST, CrashCount.NONE));
        say(stranger, new Claim(LAST));
        network.run(2000);
        assertThat(granted(stranger)).containsExactly(LAST);
        assertThat(granted(flooder)).containsExactlyInAnyOrderElementsOf(FLOOD.subList(0, FLOOD.size() - 1));
    }

    @Test
    void aHurriedClaimIsGrantedAtOnce() {
        stranger.send(new Claim(key(7)), Patience.AT_ONCE);
        network.run(20);

        assertThat(granted(stranger)).containsExactly(key(7));
    }

    @Test
    void aHurriedCommitWaitsOnlyForTheEntriesUnderWay() {
        stranger.send(new Commit(key(7), new byte[] {7}), Patience.AT_ONCE);
        network.run(450);

        assertThat(stranger.take(Saved.class)).extracting(Saved::key).containsExactly(key(7));
    }

    private static List<Key> granted(Probe worker) {
        return worker.take(Granted.class).stream().map(Granted::key).toList();
    }
}
