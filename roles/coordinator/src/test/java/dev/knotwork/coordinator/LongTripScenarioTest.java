package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.relay.Patience;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard's entries take as long however many are under way, as when its machines are busy and its disks are not. */
class LongTripScenarioTest extends Scenario {
    @ParameterizedTest
    @ValueSource(ints = {60, 120})
    void smallCallsDoNotHoldItToTwoEntriesATrip(int millis) {
        startHubs(2);
        Probe night = worker(0);
        Probe analyst = worker(1);
        shardLog.delay = millis * MILLI;
        analyst.send(new Commit(key(0), new byte[1]), Patience.AT_ONCE);
        network.run(5);
        for (int i = 0; i < 300; i++) {
            night.send(new Commit(key(1000 + i), new byte[64 * 1024]));
        }
        for (int i = 1; i <= 8; i++) {
            analyst.send(new Commit(key(i), new byte[1]), Patience.AT_ONCE);
            network.run(200);
        }

        assertThat(analyst.take(Saved.class)).hasSize(9);
        assertThat(night.take(Saved.class)).hasSize(300);
    }
}
