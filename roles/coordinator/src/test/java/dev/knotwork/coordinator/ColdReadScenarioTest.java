package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Saved;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Claims of keys that a shard must look for on its disk. */
class ColdReadScenarioTest extends Scenario {
    private Probe asker;
    private Probe stranger;

    @BeforeEach
    void saveTheKey() {
        startHubs(3);
        Probe computer = worker(0);
        asker = worker(1);
        stranger = worker(2);
        say(computer, new Claim(KEY));
        say(computer, new Commit(KEY, new byte[] {1}));
        coldReads = new ArrayList<>();
    }

    @Test
    void otherClaimsAreGrantedWhileTheDiskIsRead() {
        say(asker, new Claim(KEY));
        List<Runnable> slow = coldReads;
        coldReads = null;
        say(asker, new Claim(key(2)));
        say(stranger, new Claim(KEY));
        assertThat(asker.take(KeyMessage.class)).containsExactly(new Granted(key(2), CrashCount.NONE));
        finish(slow);
        assertHas(asker, 1);
        assertHas(stranger, 1);
    }

    @Test
    void aKeyThatIsNotFoundIsGrantedEvenIfItsFirstClaimantHasGone() {
        say(asker, new Claim(key(2)));
        say(stranger, new Claim(key(2)));
        asker.link.close();
        network.run(20);
        assertThat(stranger.take(Granted.class)).isEmpty();
        finish(coldReads);
        assertThat(stranger.take(Granted.class)).hasSize(1);
    }

    @Test
    void aCommitDuringTheReadLosesToTheSavedValue() {
        say(asker, new Claim(KEY));
        shardLog.delay = 200 * Network.MILLI;
        say(asker, new Commit(KEY, new byte[] {2}));
        finish(coldReads);
        network.run(300);
        assertHas(asker, 1);
    }

    @Test
    void thePatientKeysOfSeveralHubsShareOneRead() {
        asker.send(new Claim(KEY), 40 * Network.MILLI);
        network.run(2);
        stranger.send(new Claim(key(2)), 40 * Network.MILLI);
        network.run(100);
        assertThat(coldReads).hasSize(1);
        finish(coldReads);
        assertHas(asker, 1);
        assertThat(stranger.take(Granted.class)).hasSize(1);
    }

    private void finish(List<Runnable> reads) {
        assertThat(reads).isNotEmpty();
        List.copyOf(reads).forEach(Runnable::run);
        network.run(20);
    }

    private static void assertHas(Probe worker, int value) {
        assertThat(worker.take(Saved.class)).extracting(Saved::value).containsExactly(new byte[] {(byte) value});
        assertThat(worker.take(Granted.class)).isEmpty();
    }
}
