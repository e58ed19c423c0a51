package dev.knotwork.coordinator.shard;

import static dev.knotwork.coordinator.shard.UnansweredClaims.BURST;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnansweredClaimsTest {
    private final UnansweredClaims claims = new UnansweredClaims();
    private int granted;

    @Test
    void aFloodIsLetOutInOrderAsResultsAreSavedAndInTheEndWithoutAny() {
        int flood = 4 * BURST + 1;
        for (int i = 0; i < flood; i++) {
            claims.add(i, -i);
        }
        claims.release(0, this::grant);
        assertThat(granted).isEqualTo(BURST);

        claims.saved(640);
        long next = claims.release(0, this::grant);
        assertThat(granted).isEqualTo(BURST + 1280);

        while (next != Long.MAX_VALUE) {
            next = claims.release(next, this::grant);
        }
        assertThat(granted).isEqualTo(flood);
    }

    @Test
    void millionsThatWereGivenUpHoldNobodyBack() {
        for (int i = 0; i < 2_000_000; i++) {
            claims.add(i, -i);
        }
        long now = 0;
        for (long next = 0; next != Long.MAX_VALUE; next = claims.release(now, (_, _) -> 0)) {
            now = next;
        }
        assertThat(now).isLessThan(100_000_000);
        assertThat(claims.letsPass()).isTrue();
    }

    @Test
    void onlySoManyPassAtOnce() {
        for (int i = 0; i < BURST; i++) {
            assertThat(claims.letsPass()).isTrue();
        }
        assertThat(claims.letsPass()).isFalse();
    }

    private int grant(long[] keys, int length) {
        for (int i = 0; i < length; i += 2, granted++) {
            assertThat(new long[] {keys[i], keys[i + 1]}).containsExactly(granted, -granted);
        }
        return length / 2;
    }
}
