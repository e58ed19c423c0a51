package dev.knotwork.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.NodeMessage.Echoed;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvedPeersTest {
    private static final long MILLI = 1_000_000;
    private static final long OWN_CORES = 1;
    private static final Address FIRST = new Address("a", 1);
    private static final Address SECOND = new Address("b", 1);

    private final StarvedPeers peers = new StarvedPeers();
    private long now;

    @BeforeEach
    void hearAll() {
        for (Address each : List.of(FIRST, SECOND, new Address("c", 1))) {
            peers.answered(each, new Echoed(0, 0, 2), MILLI, OWN_CORES, now);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "starved, 600, 6, 2, true",
        "busy, 600, 90, 2, false",
        "distant, 0, 6, 2, false",
        "in the same overload, 600, 6, 1, false"
    })
    void aLatePeerIsShunnedOnlyIfItIsKeptFromRunning(String kind, long lag, long percent, long cores, boolean shunned) {
        for (int i = 0; i < 3; i++) {
            now += 700 * MILLI;
            peers.answered(FIRST, new Echoed(lag * MILLI, now * percent / 100, cores), 600 * MILLI, OWN_CORES, now);
        }
        assertThat(peers.named(now).contains(FIRST)).as(kind).isEqualTo(shunned);
        peers.tick(now + 29_000 * MILLI);
        assertThat(peers.isShunned(FIRST)).as(kind).isEqualTo(shunned);
        peers.tick(now + 30_000 * MILLI);
        assertThat(peers.isShunned(FIRST)).isFalse();
    }

    @Test
    void onePauseIsNoStarvation() {
        for (long trip : List.of(3000L, 150L, 1L, 1L, 1L, 1L, 1L, 1L)) {
            now += (200 + trip) * MILLI;
            peers.answered(FIRST, new Echoed(3000 * MILLI, 0, 2), trip * MILLI, OWN_CORES, now);
            assertThat(peers.named(now)).isEmpty();
        }
    }

    @Test
    void workThatSilencesEachLeaderDeposesOnlyAMinority() {
        peers.silent(FIRST, FailureTimes.QUIET_NANOS, now);
        peers.tick(now);
        assertThat(peers.isShunned(FIRST)).isTrue();
        now += 5000 * MILLI;
        peers.silent(SECOND, FailureTimes.QUIET_NANOS, now);
        peers.tick(now);
        assertThat(List.of(FIRST, SECOND)).noneMatch(peers::isShunned);
    }
}
